"""`tine replay`, `export` and `import`, with no cluster: sound runs replay, and tampering is found and named."""

import json
import os
import pty
import random
import select
import struct
import subprocess

import pytest

from harness import story
from harness.build import BUILD, REPO, TINE
from harness.command import TIMEOUT_S, Tine
from harness.processes import wait_until
from promises.vault_reader import hash_of

TRAILS = pytest.mark.parametrize("trail", ["0", "64M"])


@pytest.fixture
def run(tine):
    return story.record(tine, "--trail", "64M").result["run"]


@pytest.fixture
def laptop(tmp_path):
    with Tine(tmp_path / "laptop") as command:
        yield command


def forge(tine, run, *what):
    subprocess.run([BUILD / "src/tools/replay/forge", tine.home / "vault", run, *map(str, what)], check=True)


def assert_fails(outcome, code, message):
    assert outcome.code == code and message in outcome.stderr, outcome


@TRAILS
def test_a_run_replays_whole_and_in_part(tine, trail):
    run = story.record(tine, "--trail", trail).result["run"]
    story.assert_replays(tine, run)
    story.assert_replays(tine, run, "--slots", 1, "--to-step", 10, steps=10)
    story.assert_replays(tine, run, "--task", "0.8", steps=4)
    story.assert_replays(tine, run, "--task", "0.8", "--to-step", 10, steps=2)
    for task in ["0.3", "0.8.1", "0.12", "0.16"]:
        assert_fails(tine("replay", run, "--task", task), 0, "1 step matches")
    assert [listed["run"] for listed in json.loads(tine.check("ls", "--json"))] == [run]
    assert_fails(tine("replay", run, "--task", "0.99"), 2, "no step of task 0.99")
    assert_fails(tine("replay", run, "--to-step", 23), 2, "no step 23")


@TRAILS
@pytest.mark.parametrize(
    "program, task",
    [
        ("heap/child_outgrows_its_share", "0.1500"),
        ("conflict/cousins_conflict_where_their_parents_meet", "0.1"),
        ("join/endless_children_starve_nobody", None),
        ("files/are_seen_along_forks_and_joins", None),
    ],
)
def test_awkward_runs_replay(tine, compile_program, program, task, trail):
    run = tine.run("--trail", trail, compile_program(REPO / f"tests/programs/{program}.cc")).result["run"]
    tine.check("replay", run)
    tine.check("replay", run, "--task", task or tine.steps(run)[-1]["task"])


def test_diff_compares_the_text_of_aborted_runs(tine, compile_program):
    program = compile_program("""#include <tine/tine.h>
    #include <cstdio>
    int main(int, char** argv) {
      std::puts(argv[1]);
      tine::fork([] { for (volatile bool hang = true; hang;) {} }).join();
    }""")

    def cancelled_after_printing(word):
        run = tine.submit(program, "--", word)
        wait_until(lambda: word in tine.check("logs", run), "it has printed")
        tine.check("cancel", run)
        return run

    run = cancelled_after_printing("one")
    outcome = tine("diff", run, cancelled_after_printing("one"))  # Its seed is another, and its child never ended.
    assert outcome.code == 2 and "what they kept does not differ" in outcome.stderr, outcome
    outcome = tine("diff", run, cancelled_after_printing("two"))
    assert outcome.code == 1 and "text or files differ" in outcome.stdout, outcome


def test_an_aborted_run_replays_as_far_as_it_came(tine, compile_program):
    code = """#include <tine/tine.h>
    int done[5];
    int main() { tine::parallel_for(5, [](size_t i) { for (volatile bool hang = i == 3; hang;) {} done[i] = 1; }); }"""
    run = tine.submit(compile_program(code))
    wait_until(lambda: len(tine.steps(run)) == 3, "the third child is joined")
    assert_fails(tine("replay", run), 2, "still going")
    tine.check("cancel", run)
    story.assert_replays(tine, run, steps=3)
    assert story.peek(tine, run, 3, "done")[::4] == bytes([1, 1, 1, 0, 0])


@pytest.mark.parametrize(
    "what, step, task",
    [
        (("step", 10), 10, "0.8.1"),
        (("step", 15), 15, "0.11"),
        (("log", "0.4"), 5, "0.4"),
        (("input", 6 * 65536), 7, "0.6"),
    ],
)
def test_a_forgery_is_found_at_its_step(tine, run, what, step, task):
    forge(tine, run, *what)
    message = f"step {step} (the join of task {task}) differs"
    assert_fails(tine("replay", run), 1, message)
    assert_fails(tine("replay", run, "--task", task), 1, message)
    story.assert_replays(tine, run, "--to-step", step - 1, steps=step - 1)


SPEAKER = r"""
#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <iostream>
int main() {
  tine::fork([] { std::puts("hello"); std::ofstream("/out/log") << "passed"; }).join();
  std::string word;
  std::cin >> word;
  throw std::runtime_error(word);
}
"""


@pytest.mark.parametrize(
    "what, flags, message",
    [
        (("reason", "another"), (), "the outcome of task 0 differs"),
        (("text", 1), ("--task", "0.0"), "in the text that was printed"),
        (("file", "log"), ("--task", "0.0"), "in the file"),
    ],
)
def test_a_replay_compares_what_no_digest_covers(tine, compile_program, what, flags, message):
    run = tine.run(compile_program(SPEAKER), stdin="parity").result["run"]
    tine.check("replay", run, *flags)
    forge(tine, run, *what)
    assert_fails(tine("replay", run, *flags), 1, message)


def assert_matches_in_part(tine, run, left_out):
    outcome = tine("replay", run, "--task", "0.0")
    assert outcome.code == 2 and "matches the record" in outcome.stderr and f"not compared: {left_out}" in outcome.stderr, outcome


def test_a_replay_of_one_task_does_not_pass_over_text_that_the_record_has_lost(tine, compile_program):
    run = tine.run(compile_program(SPEAKER), stdin="parity").result["run"]
    forge(tine, run, "lose", "text")
    assert_matches_in_part(tine, run, "text")


def test_a_replay_of_one_task_names_what_it_appended(tine, compile_program):
    source = '#include <tine/tine.h>\n#include <cstdio>\nint main() { FILE* log = fopen("log", "a"); tine::fork([=] { fputs("a", log); }).join(); }'
    assert_matches_in_part(tine, tine.run(compile_program(source)).result["run"], 'what it appended to "log"')


@pytest.mark.parametrize("route", ["dup2(1, 2)", 'freopen("/out/log", "w", stdout)', 'freopen("/dev/null", "w", stderr)'])
def test_a_task_whose_parent_sent_its_text_elsewhere_replays(tine, compile_program, route):
    child = 'tine::fork([] { std::puts("out"); std::fputs("err", stderr); }).join();'
    source = f"#include <tine/tine.h>\n#include <unistd.h>\n#include <cstdio>\nint main() {{ {route}; {child} }}"
    run = tine.run(compile_program(source)).result["run"]
    tine.check("replay", run)
    if "/out/log" in route:
        assert_matches_in_part(tine, run, "text")
    else:
        tine.check("replay", run, "--task", "0.0")


def test_a_task_whose_join_conflicted_replays_though_its_text_was_not_kept(tine, compile_program):
    child = 'auto child = tine::fork([] { std::puts("text"), shared = 2; });'
    source = f"#include <tine/tine.h>\n#include <cstdio>\nint shared;\nint main() {{ {child} shared = 1; child.join(); }}"
    result = tine.run(compile_program(source)).result
    assert result["status"] == "conflict"
    assert_matches_in_part(tine, result["run"], "text")


def test_diff_compares_why_the_roots_failed(tine, compile_program):
    one, same, other = (tine.run("--seed", 1, compile_program(SPEAKER), stdin=word).result["run"] for word in ("a", "a", "b"))
    assert [tine("diff", one, run).code for run in (same, other)] == [0, 1]


def test_a_replay_that_is_aborted_is_no_mismatch(tine, compile_program):
    slow = "#include <tine/tine.h>\nint main() { tine::fork([] { for (volatile long i = 0; i < 3e9; i = i + 1); }).join(); }"
    run = tine.run(compile_program(slow)).result["run"]
    replay = tine.start("replay", run)
    reruns = lambda: [each["run"] for each in json.loads(tine.check("ls", "--json")) if each["run"] != run]
    tine.check("cancel", wait_until(reruns, "the replay has begun")[0])
    assert_fails(replay.wait(), 4, "the replay ended aborted")


def with_fresh_checksums(index):
    """See docs/formats/vault.md. The last 8 bytes of a page matter only in the log."""
    bodies = [index[at : at + 4072] for at in range(0, len(index), 4096)]
    sums = lambda body: struct.pack("<II", sum(body), sum(at * byte for at, byte in enumerate(body)))
    return b"".join(body + hash_of(body)[:8] + sums(body) + bytes(8) for body in bodies)


def flip_in_vault(tine, needle):
    """Flips a bit wherever the vault has these bytes. The index would correct that, so its checksums are made to fit."""
    flipped = 0
    for path in filter(os.path.isfile, (tine.home / "vault").rglob("*")):
        contents = path.read_bytes()
        flipped += contents.count(needle)
        contents = contents.replace(needle, bytes([needle[0] ^ 1]) + needle[1:])
        path.write_bytes(with_fresh_checksums(contents) if path.name == "index.db" else contents)
    assert flipped > 0


def test_a_flipped_bit_on_the_disk_is_named(tine):
    run = story.record(tine).result["run"]
    digest = bytes.fromhex(tine.steps(run)[7]["digest"])
    flip_in_vault(tine, story.INPUT[3 * 65536 + 9 :][:32])
    assert_fails(tine("replay", run), 2, 'block 3 of input "data"')
    assert_fails(tine("replay", run, "--task", "0.3"), 2, 'block 3 of input "data"')
    flip_in_vault(tine, b"\x01\x04live\x02\x01")  # The request of task 0.2.
    assert_fails(tine("replay", run, "--task", "0.0"), 2, "of the input log")
    flip_in_vault(tine, digest)
    assert_fails(tine("replay", run), 2, "of the list of steps")


def test_a_trail_spares_running_earlier_rounds_and_a_replay_can_make_one(tine):
    bare = story.record(tine).result["run"]
    with_trail = tine.check("replay", bare, "--trail", "64M").strip()
    assert tine.steps(with_trail) == tine.steps(bare)
    flip_in_vault(tine, story.INPUT[3 * 65536 + 9 :][:32])  # Task 0.3 can no longer run, and 0.11 reads its row.
    assert_fails(tine("replay", bare, "--task", "0.11"), 2, "is damaged")
    tine.check("replay", with_trail, "--task", "0.11")
    assert_fails(tine("replay", with_trail), 2, "is damaged")


def test_a_damaged_trail_costs_only_time(tine, laptop, run):
    row = story.peek(tine, run, 22, "rows[2]")
    flip_in_vault(tine, row[20000:20064])
    flip_in_vault(tine, b"the fourth fails\0\0")  # In the journal, and not in the list of steps.
    assert story.peek(tine, run, 22, "rows[2]") == row
    tine.check("replay", run, "--task", "0.10")
    tine.check("export", run, tine.folder / "run.tine")
    story.assert_replays(laptop, laptop.check("import", tine.folder / "run.tine").strip())


def test_an_export_replays_elsewhere(tine, laptop):
    recorded = story.record(tine, "--trail", "64M")
    run, file, lean = recorded.result["run"], tine.folder / "run.tine", tine.folder / "lean.tine"
    tine.check("export", run, file)
    tine.check("export", run, lean, "--no-trail")
    assert file.stat().st_size - lean.stat().st_size >= recorded.result["stats"]["trail_bytes"] > 0
    assert laptop.check("import", lean) == laptop.check("import", file) == f"{run}\n"
    assert laptop.wait(run).answer == recorded.answer
    story.assert_replays(laptop, run)
    assert story.peek(laptop, run, 22, "rows") == story.peek(tine, run, 22, "rows")


def test_an_import_never_replaces_another_run(tine, laptop, run):
    tine.check("export", run, tine.folder / "sound.tine")
    forge(tine, run, "step", 1)
    tine.check("export", run, tine.folder / "forged.tine")
    laptop.check("import", tine.folder / "sound.tine")
    assert laptop.check("import", tine.folder / "forged.tine").strip() != run
    story.assert_replays(laptop, run)


def with_hash_of_manifest(export):
    manifest = export[56:][:int.from_bytes(export[16:24], "little")]
    digest = subprocess.run([BUILD / "src/tools/replay/forge", "--hash"], input=manifest, capture_output=True, check=True).stdout
    return export[:24] + bytes.fromhex(digest.decode()) + export[56:]


def test_a_cut_or_hostile_export_is_refused_and_writes_nothing(tine, laptop, run):
    file = tine.folder / "run.tine"
    tine.check("export", run, file)
    sound, chance = file.read_bytes(), random.Random(4)
    forge(tine, run, "output", "up/up/escaped")
    tine.check("export", run, file)
    hostile = with_hash_of_manifest(file.read_bytes().replace(b"up/up/escaped", b"../../escaped"))
    forge(tine, run, "output", "../../escaped")
    assert_fails(tine("export", run, file), 4, "unsafe name")
    cases = [(hostile, "unsafe name"), (sound + b"x", "too many"), (b"\x7fELF" * 99, "not an exported run")]
    cases += [(sound[:size], "cut short") for size in [0, 5, 55, 56, 200, len(sound) // 2, len(sound) - 1]]
    cases.append((sound[:16] + b"\xff" * 8 + sound[24:], "does not match its hash"))
    for at in [*range(0, 400, 9), *(chance.randrange(len(sound)) for _ in range(10))]:
        cases.append((sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :], "cannot import"))
    for contents, message in cases:
        file.write_bytes(contents)
        assert_fails(laptop("import", file, cwd=laptop.folder), 2, message)
    assert_fails(laptop("import", tine.folder), 2, "not a regular file")
    assert not laptop.home.exists() and not list(tine.folder.parent.rglob("escaped"))


def test_a_terminal_goes_forward_and_back(tine, run):
    ours, theirs = pty.openpty()
    with subprocess.Popen([TINE, "replay", run], env=tine.env, stdin=theirs, stdout=theirs, stderr=theirs) as replay:

        def after(command, prompt):
            os.write(ours, command.encode())
            screen = b""
            while not screen.endswith(f"({prompt} of {story.STEPS}) ".encode()):
                assert select.select([ours], [], [], TIMEOUT_S)[0], screen
                screen += os.read(ours, 65536)
            return screen.decode()

        try:
            assert "step 1: task 0 joins 0.0" in after("", 1)
            assert "squares+4 (" in after("\n", 2)
            assert "task 0.8 joins 0.8.2" in (screen := after("11\n", 11)) and "00 -> 66" in screen
            assert "00 -> 65" in after("b\n", 10)
            assert "{100, 101, 0}" in after("p nested\n", 10)
            assert "the fourth fails" in after("16\n", 16)
            assert "no step 99" in after("99\n", 16)
        finally:
            os.write(ours, b"q\n")
            assert replay.wait(TIMEOUT_S) == 0
            os.close(ours)
            os.close(theirs)
