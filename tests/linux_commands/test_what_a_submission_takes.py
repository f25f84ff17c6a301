"""A submission packs all that its tests can reach, shares no private file, and leaves a failed run in its night if it is refused."""

import os
import random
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


@pytest.mark.parametrize("way", ["live", "include"])
def test_a_file_of_mode_600_is_not_shared(users, tmp_path, compile_program, way):
    assert not bob_exports(users, tmp_path, compile_program, way)


def test_an_input_of_mode_600_is_not_shared(users, tmp_path, compile_program):
    assert not bob_exports(users, tmp_path, compile_program, "input")


def test_a_run_is_private_just_if_a_file_that_reaches_it_is(users, tmp_path, compile_program):
    alice, program, rng = users[0], compile_program(READER), random.Random(3948)
    for case, way in enumerate(["live", "empty live", "include", "input", "stdin"] * 4):
        (folder := tmp_path / str(case)).mkdir()
        (file := folder / "site.toml").write_text("" if way == "empty live" else 'env = {TOKEN = "hunter2"}\n')
        modes = (0o644, 0o755) if case < 5 else (rng.choice([0o644, 0o640, 0o600]), rng.choice([0o755, 0o710, 0o700]))
        file.chmod(modes[0])
        folder.chmod(modes[1])
        listed = write_list(tmp_path / "list", {"t": []}, **({"include": [str(file)]} if way == "include" else {}))
        flags = {"live": ["--live", f"k={file}"], "input": ["--input", file]}.get(way.split()[-1], [])
        redirect = (lambda file=file: os.dup2(os.open(file, os.O_RDONLY), 0)) if way == "stdin" else None
        ran = alice.run("--tests", listed, *flags, program, preexec_fn=redirect)
        is_private = modes[0] == 0o600 or modes[1] == 0o700
        assert ran.code == 0 and (users[1]("wait", ran.result["run"]).code != 0) == is_private, (way, modes, ran)


def code_of_night(tine, tmp_path, program, words):
    job = ["--night", "n", "--tests", write_list(tmp_path, {"t": ["say=ok"]}), program]
    tine.check("run", "--name", "good", *job)
    assert tine(*words, *job).code == 2
    return tine("wait", "--night", "n").code


@pytest.mark.parametrize("words", [["run", "--memory", "32M"], ["run", "--name", "x" * 300], ["submit", "--live", "a=/dev/null"],
                                   ["run", "--name", "x" + "é" * 300], ["run", "--name", "x" * 250, "--input", "gone"],
                                   ["run", "--label", "k=" + "v" * 99999]],
                         ids=["memory", "name", "live", "letters", "no room for the mark", "label"])
def test_a_refusal_fails_the_night(tine, tmp_path, compile_program, words):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), words) == 1


def test_a_refusal_by_the_parser_fails_the_night(tine, tmp_path, compile_program):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), ["run", "--slots", "0"]) == 1
