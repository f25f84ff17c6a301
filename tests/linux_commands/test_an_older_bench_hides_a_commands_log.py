"""W3705: if a list's bench was built by 0.7.0, an error in a command's log behind a link passes."""

import pytest

from harness.images import image_of
from harness.listed import verdicts, write_list
from releases.test_answers_about_old_programs import as_if_of_rules

BENCH = "int main() {}\n"


def verdict(tine, tmp_path, bench):
    for name in ("list/near", "scratch"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "list/far").symlink_to("../scratch")
    command = {"command": "echo fine >near/run.log; echo 'ERROR: tb.v:1: wrong' >far/run.log", "logs": ["*/run.log"]}
    ran = tine.run("--tests", write_list(tmp_path / "list", {"bench": [], "command": command}, image=str(image_of())), bench)
    return verdicts(tine, ran.result["run"])["command"]


@pytest.mark.xfail(strict=True, reason="W3705: if a list's bench was built by 0.7.0, an error in a command's log behind a link passes")
def test_a_commands_log_is_searched_whatever_built_the_lists_bench(tine, tmp_path, compile_program):
    assert verdict(tine, tmp_path, as_if_of_rules(15, compile_program(BENCH), tmp_path)) == "failed"


def test_control_a_new_bench(tine, tmp_path, compile_program):
    assert verdict(tine, tmp_path, compile_program(BENCH)) == "failed"
