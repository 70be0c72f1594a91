from gammamesh.importers.site_file import read_site, write_site
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions


def test_spectrometers_and_their_sensitivities_reach_the_plan(tmp_path):
    rows = "id;x_m;y_m;Spectrometer;cps/(µSv/h)\na;0;0;yes;30,5\nb;30;0;;\nc;0;30;x;\n"
    (path := tmp_path / "site.csv").write_text(rows)
    write_site(path, read_site(path))
    (layout,) = plan_regions(read_site(path), Config().planner)
    found = {spec.id: (spec.is_spectrometer, spec.cps_per_usv_h) for spec in layout.detectors}
    assert found == {"a": (True, 30.5), "b": (False, 0), "c": (True, 0)}
