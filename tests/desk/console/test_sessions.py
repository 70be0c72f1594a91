"""Signing out ends the login in every tab, and no draft passes to another person."""

import pytest
from playwright.sync_api import expect

from tests.desk.chromium import (
    enter_operator_name,
    expect_silence,
    expect_sound,
    open_console,
    open_operator_console,
)
from tests.desk.console.screen import Screen
from tests.desk.scripted_desk import CREDENTIALS, wait_until
from tests.desk.test_logins import act_after_revocation, create_login, end_session, start_session

pytestmark = pytest.mark.browser


def get_message(page):
    return page.get_by_label("Message for the next shift")


def open_handover(page):
    page.get_by_role("link", name="Handover", exact=True).click()
    return get_message(page)


def open_other_desk(page):
    with page.context.expect_page() as opened:
        page.get_by_role("link", name="Other desk").click()
    opened.value.wait_for_selector("canvas[data-drawn]")
    return opened.value


def sign_out(page):
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#sign-in")).to_be_visible()


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()
    page.wait_for_selector("canvas[data-drawn]")


def get_token(headers):
    return headers["Authorization"].split()[1]


def test_a_tab_that_left_a_desk_is_signed_out_there_too(paired_screen):
    screen, peer = paired_screen
    dormant = screen.page.context.new_page()
    open_console(dormant, screen.desk.url, CREDENTIALS.operator_token)
    dormant.goto("about:blank")
    other = open_other_desk(screen.page)
    sign_out(screen.page)
    for page in (other, dormant):
        page.goto(screen.desk.url)
        expect(page.locator("#sign-in")).to_be_visible()
    sign_in(screen.page, CREDENTIALS.operator_token)
    assert peer.url in open_other_desk(screen.page).url


@pytest.mark.parametrize(("host", "is_personal"), [("127.0.0.1", False), ("localhost", True)])
def test_back_does_not_return_to_a_signed_out_console(page, desk_pair, host, is_personal):
    first, second = desk_pair
    token = CREDENTIALS.operator_token
    if is_personal:
        token = get_token(create_login(first, "A", "operator")[1])
    open_console(page, first.url, token)
    open_console(page, second.url.replace("127.0.0.1", host), token)
    sign_out(page)
    page.go_back()
    assert page.url.startswith(first.url)
    expect(page.locator("#sign-in")).to_be_visible()


def test_a_sign_out_ends_the_name_in_a_shared_tokens_tab_at_another_host(paired_screen):
    screen, peer = paired_screen
    other = screen.page.context.new_page()
    open_operator_console(
        other, peer.url.replace("127.0.0.1", "localhost"), CREDENTIALS.operator_token
    )
    expect(other.locator("#top-bar .operator")).to_have_text("Operator 1")
    sign_out(screen.page)
    expect(other.locator("#top-bar .operator")).to_have_text("Enter your name")


@pytest.mark.parametrize("is_personal", [False, True])
def test_a_sign_out_reaches_a_desk_that_was_down(page, desk_pair, is_personal):
    first, second = desk_pair
    other = page.context.new_page()
    if is_personal:
        token = get_token(create_login(first, "A", "operator")[1])
        open_console(page, first.url, token)
        open_console(other, second.url.replace("127.0.0.1", "localhost"), token)
    else:
        for tab, desk in (page, first), (other, second):
            open_operator_console(tab, desk.url, CREDENTIALS.operator_token)
    headers = {"Authorization": f"Bearer {other.evaluate('sessionStorage.session')}"}
    second.stop()
    page.add_init_script("window.open = () => { throw new Error('a popup'); }")
    page.reload()
    sign_out(page)
    second.start()
    expect(other.locator("#sign-in")).to_be_visible()
    body = {"operator": "Operator 1"}
    assert second.http.post("/api/handover", json=body, headers=headers).status_code == 401


def test_a_sign_out_without_any_desk_says_so_until_one_returns(paired_screen):
    screen, peer = paired_screen
    other = open_other_desk(screen.page)
    for desk in screen.desk, peer:
        desk.stop()
    screen.page.get_by_role("button", name="Sign out").click()
    expect(screen.headline).to_have_text("Signing out")
    expect(screen.banner).to_contain_text("your other tabs are still signed in")
    expect_silence(screen.page)
    peer.start()
    expect(screen.headline).to_have_text("Signed out")
    for page in screen.page, other:
        expect(page.locator("#sign-in")).to_be_visible()


def test_the_next_person_signs_in_while_a_sign_out_is_unconfirmed(screen):
    page, store = screen.page, screen.desk.desk.store
    store.is_record_on_disk = lambda _: False
    sign_out(page)
    expect(screen.headline).to_have_text("Signing out")
    sign_in(page, CREDENTIALS.operator_token)
    expect(screen.headline).to_have_text("All regions clear")
    del store.is_record_on_disk
    page.wait_for_function("() => !('ending-session' in sessionStorage)")
    assert len(screen.list_records("sign_out")) == 1


def test_a_sign_out_in_another_browser_does_not_silence_a_console(page, start_clear_desk):
    desk = start_clear_desk()
    _, headers = create_login(desk, "A", "operator")
    open_console(page, desk.url, get_token(headers))
    open_handover(page).fill("Crane is blocked")
    end_session(desk, start_session(desk, headers))
    expect(page.locator("#sign-in")).to_contain_text("A has signed out at desk 0")
    expect_sound(page, "disconnected")
    sign_in(page, get_token(headers))
    expect(get_message(page)).to_have_value("Crane is blocked")


def test_a_name_that_is_changed_after_a_reload_reaches_the_other_desks_tab(paired_screen):
    screen, peer = paired_screen
    other = open_other_desk(screen.page)
    screen.page.reload()
    screen.page.locator("#top-bar .operator").click()
    enter_operator_name(screen.page, "B")
    expect(other.locator("#top-bar .operator")).to_have_text("B")
    open_handover(other)
    other.get_by_role("button", name="Sign the handover").click()
    assert wait_until(lambda: peer.get_json("/api/handovers"))[0]["operator"] == "B"


def test_the_name_dialog_refuses_spaces_and_a_logins_name(screen):
    page = screen.page
    create_login(screen.desk, "Guard", "viewer")
    page.locator("#top-bar .operator").click()
    for name, cause in ("  ", "Enter your name"), ("guard", "guard has a login"):
        page.get_by_label("Your name").fill(name)
        page.keyboard.press("Enter")
        expect(page.locator("#operator-dialog .error")).to_contain_text(cause)
    expect(page.locator("#top-bar .operator")).to_have_text("Operator 1")


def test_the_shared_tokens_console_becomes_a_viewers_once_a_login_can_act(screen):
    create_login(screen.desk, "A", "operator")
    expect(screen.page.locator("#top-bar .operator")).to_contain_text("use your own login")


def test_the_action_of_a_revoked_login_is_in_the_banner_and_marked(page, isolated_pair):
    first, _ = isolated_pair.desks
    _, headers = create_login(first, "B", "operator")
    act_after_revocation(isolated_pair)
    open_console(page, first.url, get_token(headers))
    strip = page.locator("#banner .strip", has_text="A acted after the login was revoked")
    strip.get_by_role("button", name="Dismiss").click()
    expect(strip).to_have_count(0)
    open_handover(page)
    expect(page.locator("#page .record .mark", has_text="revocation")).to_have_count(1)


def test_a_draft_in_the_other_desks_tab_ends_with_the_sign_out(paired_screen):
    screen, _ = paired_screen
    other = open_other_desk(screen.page)
    open_handover(other).fill("Crane is blocked")
    sign_out(screen.page)
    sign_in(other, CREDENTIALS.operator_token)
    expect(open_handover(other)).to_have_value("")


def test_a_draft_ends_with_a_revoked_login(page, start_clear_desk):
    desk = start_clear_desk()
    (login_id, first), (_, second) = (create_login(desk, name, "operator") for name in "AB")
    open_console(page, desk.url, get_token(first))
    open_handover(page).fill("Crane is blocked")
    desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    sign_in(page, get_token(second))
    expect(page.locator("#top-bar .operator")).to_have_text("B")
    expect(open_handover(page)).to_have_value("")


def test_a_draft_stays_with_its_authors_name(screen):
    page = screen.page
    open_handover(page).fill("Crane is blocked")
    for name, expected in (("Operator 2", ""), ("Operator 1", "Crane is blocked")):
        page.locator("#top-bar .operator").click()
        enter_operator_name(page, name)
        expect(page.locator("#top-bar .operator")).to_have_text(name)
        expect(get_message(page)).to_have_value(expected)


def test_each_signature_is_stored_and_clears_the_name(screen):
    name = screen.page.locator("#top-bar .operator")
    open_handover(screen.page).fill("All quiet")
    for count in (1, 2):
        screen.get_button("Sign the handover").click()
        expect(name).to_have_text("Enter your name")
        assert len(screen.list_records("handover")) == count
        name.click()
        enter_operator_name(screen.page, "Operator 1")
        expect(name).to_have_text("Operator 1")
        expect(get_message(screen.page)).to_have_value("")


def test_a_changed_name_reaches_the_other_desks_tab(paired_screen):
    screen, _ = paired_screen
    other = open_other_desk(screen.page)
    for page, follower, name in ((screen.page, other, "B"), (other, screen.page, "C")):
        page.locator("#top-bar .operator").click()
        enter_operator_name(page, name)
        expect(follower.locator("#top-bar .operator")).to_have_text(name)


def test_a_console_reconnects_once_its_desk_knows_the_login_again(page, start_clear_desk):
    desk = start_clear_desk()
    screen, logins = Screen(page, desk), desk.desk.logins
    logins.find_identity = lambda _: None
    expect(page.locator("#sign-in")).to_contain_text("refused")
    expect(page.locator("#sign-in")).to_be_visible()
    del logins.find_identity
    expect(page.locator("#sign-in")).to_be_hidden()
    expect(screen.headline).not_to_contain_text("No connection")


def test_the_sign_in_outlasts_escape_and_refuses_spaces(page, start_clear_desk):
    page.goto(start_clear_desk().url)
    expect(page.locator("#sign-in")).to_be_visible()
    for _ in range(3):
        page.keyboard.press("Escape")
    page.get_by_label("Token").fill("   ")
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#sign-in .error")).to_contain_text("A token has only")


def test_signing_out_asks_about_text_under_another_name(screen):
    page = screen.page
    open_handover(page).fill("Crane is blocked")
    page.locator("#top-bar .operator").click()
    enter_operator_name(page, "Operator 2")
    expect(get_message(page)).to_have_value("")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("dialog[open]")).to_contain_text("under the name Operator 1")


@pytest.mark.parametrize("earlier_text", ["", "Crane is blocked"])
@pytest.mark.parametrize("has_turn_ended", [False, True])
def test_text_that_was_sent_before_a_name_was_entered_is_no_draft(
    screen, earlier_text, has_turn_ended
):
    script = """async ([text, hasTurnEnded]) => {
      const drafts = await import(
        new URL("drafts.js", document.querySelector("script[type=module]").src));
      if (text) drafts.updateDraft("note", { text });
      drafts.selectDraftAuthor(null);
      drafts.updateDraft("note", { text: "Team 2 sent" });
      const submitted = drafts.getDraft("note");
      drafts.selectDraftAuthor("Operator 1");
      if (hasTurnEnded) drafts.selectDraftAuthor(null);
      drafts.finishDraft("note", submitted);
      drafts.selectDraftAuthor("Operator 1");
      return drafts.getDraft("note").text ?? "";
    }"""
    expect(screen.page.locator("#top-bar .operator")).to_have_text("Operator 1")
    assert screen.page.evaluate(script, [earlier_text, has_turn_ended]) == earlier_text


def test_the_link_to_the_other_desk_does_not_sign_in_after_a_sign_out(paired_screen):
    page = paired_screen[0].page
    page.evaluate(
        "() => { const open = window.open; window.urls = [];"
        "window.open = (...values) => urls.push(values[0]) && open(...values); }"
    )
    open_other_desk(page).close()
    (url,) = page.evaluate("urls")
    assert CREDENTIALS.operator_token not in url
    sign_out(page)
    page.goto(url)
    expect(page.locator("#sign-in")).to_be_visible()


def test_a_tab_opened_from_the_other_desk_has_no_earlier_name_or_draft(paired_screen):
    page = paired_screen[0].page
    open_handover(page).fill("Crane is blocked")
    other = open_other_desk(page)
    get_message(page).fill("")
    page.locator("#top-bar .operator").click()
    enter_operator_name(page, "B")
    expect(other.locator("#top-bar .operator")).to_have_text("B")
    third = open_other_desk(other)
    assert third.locator("#top-bar .operator").inner_text() == "B"
    assert "Crane" not in third.evaluate("JSON.stringify(sessionStorage)")


def test_text_typed_without_a_name_is_added_to_that_names_draft(screen):
    page = screen.page
    open_handover(page).fill("Crane is blocked")
    screen.desk.post_action("/api/handover")
    expect(page.locator("#top-bar .operator")).to_have_text("Enter your name")
    get_message(page).fill("Gate 4 too")
    page.locator("#top-bar .operator").click()
    enter_operator_name(page, "Operator 1")
    expect(page.locator("#top-bar .operator")).to_have_text("Operator 1")
    assert get_message(page).input_value() == "Crane is blocked\nGate 4 too"
