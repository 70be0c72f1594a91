"""The overview's changes: a client that applies them holds the whole overview."""

import random

from tests.desk.scripted_desk import build_decision, build_source

PATH = "/api/overview/changes"
AGING_FIELDS = {"site_time_s", "unix_time", "regions"}


def apply_changes(overview, changes):
    def resolve_ids(items, earlier_items):
        by_id = {item["incident"]: item for item in earlier_items}
        return [by_id[item] if isinstance(item, str) else item for item in items]

    fields = changes["fields"]
    conditions = resolve_ids(fields["attention"]["conditions"], overview["attention"]["conditions"])
    return (
        overview
        | fields
        | {
            "version": changes["version"],
            "incidents": resolve_ids(fields["incidents"], overview["incidents"]),
            "attention": fields["attention"] | {"conditions": conditions},
        }
    )


def publish_sources(desk, region, *sources):
    desk.publish(build_decision(region, desk.link.get_sequence(region) + 1, *sources))


def test_an_unchanged_incident_is_only_named(desk):
    publish_sources(desk, 0, build_source("0-1"))
    first = desk.get_json(PATH)
    publish_sources(desk, 1, build_source("1-1", y_m=600.0))
    fields = desk.get_json(PATH, since=first["version"])["fields"]
    for items in fields["incidents"], fields["attention"]["conditions"]:
        assert [item for item in items if isinstance(item, str)] == ["0-1"]
    assert "known_sources" in first["fields"].keys() - fields.keys()


def test_a_version_from_before_a_restart_yields_every_field(desk):
    publish_sources(desk, 0, build_source("0-1"))
    version = desk.get_json(PATH)["version"]
    desk.restart()
    for _ in range(3):
        publish_sources(desk, 1)
        fields = desk.get_json(PATH, since=version)["fields"]
        assert fields.keys() == desk.get_json("/api/overview").keys()
        assert [item["incident"] for item in fields["incidents"]] == ["0-1"]


def test_clients_that_skip_versions_hold_the_overview(desk):
    generator = random.Random(1)
    for region in range(4):
        publish_sources(desk, region)
    clients = [{"version": -1, "incidents": [], "attention": {"conditions": []}}] * 3
    for _ in range(60):
        region, choice = generator.randrange(4), generator.random()
        open_ids = [item["incident"] for item in desk.get_json("/api/incidents")]
        if choice < 0.3 and open_ids:
            path = f"/api/incidents/{generator.choice(open_ids)}/disposition"
            desk.post_action(path, disposition="innocent")
        else:
            position = {"x_m": 200.0 + 400 * (region // 2), "y_m": 200.0 + 400 * (region % 2)}
            source = build_source(f"{region}-2", strength_cps=4 + 50 * choice, **position)
            publish_sources(desk, region, *[source] * (choice > 0.6))
        index = generator.randrange(len(clients))
        changes = desk.get_json(PATH, since=clients[index]["version"])
        clients[index], expected = (
            apply_changes(clients[index], changes),
            desk.get_json("/api/overview"),
        )
        for name in expected.keys() - AGING_FIELDS:
            assert clients[index][name] == expected[name], name
