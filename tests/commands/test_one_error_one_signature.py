"""W126: a new error is not called old, and one error has one signature."""

import json

import pytest

from harness.listed import SUBJECT, write_list


def last_night(tine, bench, folder, *nights):
    for errors in nights:
        tine.run("--tests", write_list(folder, {name: [f"say=%Error: tb.sv:29: {error}"] for name, error in errors.items()}), bench)
    return {test["name"]: test for test in json.loads(tine.check("ls", "--failed", "--json"))[-1]["unpassed_tests"]}


# In each, the first is the control.
@pytest.mark.parametrize("other", ["uart2", "adc2"])
def test_a_neighbours_name_does_not_hide_a_new_error(tine, compile_program, tmp_path, other):
    nights = [{"audio": f"top.{unit} underflow", "mic": f"top.{other} underflow"} for unit in ("adc", "dac")]
    assert last_night(tine, compile_program(SUBJECT), tmp_path, *nights)["audio"]["new"] is True


@pytest.mark.parametrize("values", [("ab", "cd"), ("a", "c"), ("abc", "fff")])
def test_hexadecimal_after_data_is_a_number(tine, compile_program, tmp_path, values):
    nights = [{"fifo": f"wrong data={value}"} for value in values]
    assert last_night(tine, compile_program(SUBJECT), tmp_path, *nights)["fifo"]["new"] is False


@pytest.mark.parametrize("values", [("1b", "3c"), ("ab", "3c")])
def test_runs_of_one_group_share_their_signature(tine, compile_program, values):
    program = compile_program('#include <cstdio>\nint main(int, char** v) { std::fprintf(stderr, "bad tag=%s\\n", v[1]); return 1; }')
    for value in values:
        tine.run("--no-backtrace", program, "--", value)
    assert "\n2 failed: exit" in tine.check("ls")
    assert len({run["first_error"]["signature"] for run in json.loads(tine.check("ls", "--json"))}) == 1


@pytest.mark.parametrize("values", [("1b", "3c"), ("ab", "3c")])
def test_the_page_has_the_groups_that_ls_has(tine, compile_program, tmp_path, values):
    page = pytest.importorskip("harness.browser")
    last_night(tine, compile_program(SUBJECT), tmp_path, *({"fifo": f"bad tag={value}"} for value in values))
    assert "\n2 failed: " in tine.check("ls")
    with page.Browser(tmp_path / "browser") as browser:
        browser.open(page.start_dashboard(tine)[1])
        browser.await_text("#failed-tests summary", "bad tag")
        assert len(browser.texts("#failed-tests summary")) == 1
