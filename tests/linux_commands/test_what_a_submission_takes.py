"""A submission packs all that its tests can reach, shares no private file, and leaves a failed run in its night if it is refused."""

import shutil

import pytest

from harness.images import image_of
from harness.listed import SUBJECT, write_list
from harness.users import add_user


def run_suite(tine, tmp_path, cleans):
    for name, text in {"common/cases/alu.case": "wrong", "common/build/gen": "a tool", "list/local/add.case": "right"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    (tmp_path / "list/common").symlink_to("../common")
    tine.check("image", "-o", tmp_path / "own.img", tmp_path / "common/build")
    if cleans:
        shutil.rmtree(tmp_path / "common/build")
    suite = "for case in $(find -L . -name '*.case'); do [ $(cat $case) = right ] || exit 1; done"
    images = [str(image_of("cat", "find")), "../own.img"]
    return tine.run("--tests", write_list(tmp_path / "list", {"t": {"command": ["sh", "-c", suite]}}, image=images)).code


@pytest.mark.xfail(strict=True, reason="W3946: the folder counts as whole")
def test_a_case_behind_a_link_is_run_after_make_clean(tine, tmp_path):
    assert run_suite(tine, tmp_path, cleans=True) == 1


def test_a_case_behind_a_link_is_run(tine, tmp_path):
    assert run_suite(tine, tmp_path, cleans=False) == 1


SECRET = "TOKEN=hunter2"


@pytest.fixture
def users(start_cluster, tmp_path):
    (tmp_path / "list").mkdir()
    (tmp_path / "keys").mkdir(mode=0o700)
    (tmp_path / "keys/token").write_text(SECRET + "\n")
    cluster = start_cluster(1, "--slots", 1)
    return add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu")


def bob_reads_image(users, tmp_path, cwd):
    alice, bob = users
    alice.check("image", "-o", tmp_path / "own.img", tmp_path / "keys/token", cwd=cwd)
    images = [str(image_of("cat")), "../own.img"]
    run = alice.run("--tests", write_list(tmp_path / "list", {"t": {"command": ["sh", "-c", "eval $SHOW"]}}, image=images)).result["run"]
    return SECRET in bob("rerun", run, "--task", "t", "--env", f"SHOW=cat {tmp_path}/keys/token").stdout


@pytest.mark.xfail(strict=True, reason="S3947: the current folder is exempt")
def test_an_image_that_is_made_from_within_a_closed_folder_is_private(users, tmp_path):
    assert not bob_reads_image(users, tmp_path, tmp_path / "keys")


def test_an_image_that_is_made_from_outside_a_closed_folder_is_private(users, tmp_path):
    assert not bob_reads_image(users, tmp_path, tmp_path)


READER = """#include <tine/tine.h>
#include <cstdlib>
#include <iostream>
int main() {
  if (std::getenv("LIVE")) tine::io::read("k", 0, 13);
  if (std::string line; std::getenv("STDIN")) std::getline(std::cin, line);
}"""


def bob_exports(users, tmp_path, compile_program, way):
    (alice, bob), token = users, tmp_path / "keys/token"
    token.chmod(0o600)
    (tmp_path / "keys/site.toml").write_text('env = {TOKEN = "hunter2"}\n')
    (tmp_path / "keys/site.toml").chmod(0o600)
    flags = {"live": ["--env", "LIVE=1", "--live", f"k={token}"], "input": ["--input", token],
             "include": ["--tests", write_list(tmp_path / "list", {"t": []}, include=["../keys/site.toml"])]}[way]
    ran = alice.run(*flags, compile_program(READER))
    assert ran.code == 0, ran
    return bob("export", ran.result["run"], tmp_path / "got").code == 0 and b"hunter2" in (tmp_path / "got").read_bytes()


@pytest.mark.xfail(strict=True, reason="S3948: their modes are not looked at")
@pytest.mark.parametrize("way", ["live", "include"])
def test_a_file_of_mode_600_is_not_shared(users, tmp_path, compile_program, way):
    assert not bob_exports(users, tmp_path, compile_program, way)


def test_an_input_of_mode_600_is_not_shared(users, tmp_path, compile_program):
    assert not bob_exports(users, tmp_path, compile_program, "input")


def code_of_night(tine, tmp_path, program, words):
    job = ["--night", "n", "--tests", write_list(tmp_path, {"t": ["say=ok"]}), program]
    tine.check("run", "--name", "good", *job)
    assert tine(*words, *job).code == 2
    return tine("wait", "--night", "n").code


@pytest.mark.xfail(strict=True, reason="W3949: only some refusals are recorded")
@pytest.mark.parametrize("words", [["run", "--memory", "32M"], ["run", "--name", "x" * 300], ["submit", "--live", "a=/dev/null"]],
                         ids=["memory", "name", "live"])
def test_a_refusal_fails_the_night(tine, tmp_path, compile_program, words):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), words) == 1


def test_a_refusal_by_the_parser_fails_the_night(tine, tmp_path, compile_program):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), ["run", "--slots", "0"]) == 1
