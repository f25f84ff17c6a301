"""W3705: if a list's bench was built by 0.7.0, an error in a command's log behind a link must not pass."""

import pytest

from harness.images import image_of
from harness.listed import write_list
from releases.test_answers_about_old_programs import as_if_of_rules

BENCH = "int main() {}\n"


def run(tine, tmp_path, bench, *images):
    for name in ("list/near", "scratch"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "list/far").symlink_to("../scratch")
    command = {"command": "echo fine >near/run.log; echo 'ERROR: tb.v:1: wrong' >far/run.log", "logs": ["*/run.log"]}
    listed = write_list(tmp_path / "list", {"bench": [], "command": command}, image=[str(image_of()), *images])
    return tine.run("--tests", listed, bench)


def test_an_older_bench_is_refused_if_a_links_folder_must_be_packed(tine, tmp_path, compile_program):
    ran = run(tine, tmp_path, as_if_of_rules(15, compile_program(BENCH), tmp_path))
    assert ran.code == 2 and "list/far; build it again" in ran.stderr, ran


@pytest.mark.xfail(strict=True, reason="W3705: whether links are followed goes by the rules of the list's bench")
@pytest.mark.parametrize("images", [[], ["../scratch"]])
def test_a_commands_log_is_searched_whatever_built_the_lists_bench(images, tine, tmp_path, compile_program):
    assert run(tine, tmp_path, as_if_of_rules(15, compile_program(BENCH), tmp_path), *images).code == 1


def test_control_a_new_bench(tine, tmp_path, compile_program):
    ran = run(tine, tmp_path, compile_program(BENCH))
    assert ran.code == 1 and "tb.v:1: wrong" in ran.stderr, ran
