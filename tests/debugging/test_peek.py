"""`tine peek`, `blame` and `diff`. Each gives the same answer from a whole trail, from part of one, and from none."""

import json
import random
import re
import resource
import struct

import pytest

from harness import story
from harness.build import BUILD, REPO, TINE
from harness.command import Tine
from model.batch import INTERPRETER
from model.generator import Generator, choose_window
from model.machine import Conflict, Task, Unspecified
from model.script import WINDOWS, encode

TRAILS = ["0", "6K", "64M"]


@pytest.fixture(params=TRAILS)
def recorded(request, tine):
    return story.record(tine, "--trail", request.param)


def blame(tine, run, place, *flags, code=0):
    outcome = tine("blame", run, place, "--json", *flags)
    assert outcome.code == code, outcome
    lines = outcome.stdout.splitlines()
    return [tuple(json.loads(line).values()) for line in lines]


def memories_of_model(script):
    """The joining task's memory after each step."""
    memories = []

    class Watched(Task):
        def _join_next(self, forked):
            try:
                return super()._join_next(forked)
            finally:
                memories.append(bytes(self.memory))

    try:
        Watched.first("0", script, []).run(script.body)
    except Conflict as conflict:
        if None in conflict.others.values():
            return []
    except Unspecified:
        return []
    return memories


@pytest.mark.parametrize("seed", range(18))
def test_peek_at_every_step_equals_the_model(tine, compile_program, seed):
    chance = random.Random(seed)
    window, memories = choose_window(chance), []
    while len(memories) < 6:
        script = Generator(chance, window).script()
        memories = memories_of_model(script)
    path = tine.folder / "script"
    path.write_bytes(encode([script]))
    outcome = tine.run("--trail", TRAILS[seed % 3], "--input", f"scripts={path}", compile_program(INTERPRETER))
    assert outcome.result["steps"] == len(memories), outcome
    addresses = re.search(r"memory at (.*)", outcome.stderr)[1].split()[:WINDOWS]
    for step, memory in enumerate(memories, 1):
        found = b"".join(story.peek(tine, outcome.result["run"], step, f"{at}:{window}") for at in addresses)
        assert found == memory[: WINDOWS * window], f"step {step}"


def test_peek_shows_values_by_their_types(tine, recorded):
    def peek(step, place):
        return tine.check("peek", recorded.result["run"], "--step", step, place)

    assert "{0, 1, 4, 9, 0, 0, 0, 0}" in peek(4, "squares")
    assert "{100, 101, 0}" in peek(10, "nested")
    assert "{100, 7, 102}" in peek(21, "nested") and "{100, 101, 102}" in peek(22, "nested")
    totals = [int(peek(step, "total")) for step in range(12, 21)]
    assert totals == [1000, 1001, 1003, 1006, 1006, 1011, 1017, 1024, 1032]
    assert story.peek(tine, recorded.result["run"], 20, "sums[6]") == recorded.files["sums"][48:56]


def test_a_bad_place_or_step_is_bad_usage(tine):
    run = story.record(tine).result["run"]
    for step, place in [(0, "total"), (23, "total"), (1, "nothing"), (1, "0x10:4"), (1, "0xffffffffffff0000:8")]:
        outcome = tine("peek", run, "--step", step, place)
        assert outcome.code == 2 and not outcome.stdout, outcome


def test_blame_goes_down_to_the_innermost_task(tine, recorded):
    run, local = recorded.result["run"], int(re.search(r"local at (\w+)", recorded.stderr)[1], 16)
    assert blame(tine, run, "squares[0]") == [(1, "0.0", "merged")]  # It stored the zero that was there.
    assert blame(tine, run, "sums[5]") == [(18, "0.14", "merged")]
    assert blame(tine, run, "sums[3]") == []
    assert blame(tine, run, "nested[1]") == [(10, "0.8.1", "merged"), (12, "0.8", "merged"), (21, "0.17.0", "merged")]
    assert blame(tine, run, "nested[1]", "--task", "0.17") == [(21, "0.17.0", "merged")]
    assert blame(tine, run, f"{local + 8:#x}:4") == [(11, "0.8.2", "merged")]
    assert blame(tine, run, "total") == [(step, f"0.{step - 4}", "reduced") for step in range(13, 21) if step != 16]


@pytest.mark.parametrize("trail", TRAILS)
def test_peek_and_blame_see_into_patches(tine, compile_program, trail):
    run = tine.run("--trail", trail, compile_program(REPO / "tests/replay/columns.cc")).result["run"]
    values = [int.from_bytes(story.peek(tine, run, step, "matrix[300][7]"), "little") for step in (7, 8, 26, 27, 40)]
    assert values == [0, 300_007, 300_007, 300_507, 300_507]
    assert blame(tine, run, "matrix[300][7]") == [(8, "0.7", "merged"), (27, "0.26", "merged")]
    assert blame(tine, run, "matrix[300][20]") == []
    story.assert_replays(tine, run, steps=40)


@pytest.mark.parametrize("hiding", ["only", "failure", "free"])
def test_blame_finds_a_write_that_was_dropped_far_below(tine, compile_program, hiding):
    code = """#include <tine/tine.h>
    #include <cstdio>
    #include <cstdlib>
    int reg, *place = &reg;
    void Write() { tine::fork([] { *place = 42; }).join(); }
    void Hide(char how) {
      if (how == 'o') tine::fork(Write, {.keep = tine::only()}).join();
      if (how == 'a') tine::fork_each(1, [](size_t) { Write(), std::abort(); }).join_all();
      if (how == 'r') place = new int, Write(), delete place;
      std::printf("%p:4", place);
    }
    int main(int, char** argv) { tine::fork([&] { Hide(argv[1][argv[1][0] == 'f']); }).join(); }"""
    outcome = tine.run(compile_program(code), "--", hiding)
    assert [step for step, *_ in blame(tine, outcome.result["run"], outcome.stdout)] == [1]


@pytest.mark.parametrize("debug_flag", ["-g", "-g0"])
def test_peek_never_shows_what_the_optimiser_keeps_in_place_of_a_variable(tine, compile_program, debug_flag):
    code = """#include <tine/tine.h>
    #include <cstdio>
    static int status, unread;
    namespace other { int unread = 7; }
    int main() {
      tine::fork([] { status = 42, unread = 1; }).join();
      std::printf("%d", status);
    }"""
    run = tine.run(compile_program(code, debug_flag)).result["run"]
    assert story.peek(tine, run, 1, "status") == (42).to_bytes(4, "little")
    if debug_flag == "-g":
        refused = tine("peek", run, "--step", 1, "unread")
        assert refused.code == 2 and "optimiser" in refused.stderr, refused


@pytest.mark.parametrize("debug_flag", ["-g", "-g0"])
def test_no_part_of_a_static_stands_in_for_the_whole(tine, compile_program, debug_flag):
    code = """#include <tine/tine.h>
    #include <cstdio>
    #include <cstdlib>
    namespace bench {
    static struct { char sent, lost; } packets;
    static char errors[4], *line;
    }
    using namespace bench;
    int main(int count, char**) {
      line = static_cast<char*>(std::malloc(8));
      tine::fork([count] { packets.sent = count, packets.lost += 2 * count, *line = errors[2] += 3 * count; }).join();
      std::printf("%d %d %d", packets.lost, errors[2], *line);
      tine::parallel_for(2, [](size_t) { ++errors[2]; });
    }"""
    result = tine.run(compile_program(code, debug_flag)).result
    assert story.peek(tine, result["run"], 1, "bench::packets") == bytes([1, 2])
    assert story.peek(tine, result["run"], 1, "bench::errors") == bytes([0, 0, 3, 0])
    line = int.from_bytes(story.peek(tine, result["run"], 1, "bench::line"), "little")
    assert story.peek(tine, result["run"], 1, f"{line:#x}:1") == bytes([3])
    assert result["conflict"]["symbol"] == "bench::errors+2"


@pytest.mark.parametrize("flags", ["-O0", "-O2", "-O2 -g0"])
def test_peek_never_shows_a_variable_that_has_lost_some_of_its_stores(tine, compile_program, flags):
    code = """#include <tine/tine.h>
    static const char* running;
    int main(int, char** argv) {
      static const char* last;
      tine::fork([&] { running = last = argv[0]; }).join();
      tine::fork([] { running = last = nullptr; }).join();
    }"""
    run = tine.run(compile_program(code, *flags.split())).result["run"]
    for place in ("running", "last"):
        if flags == "-O0":
            assert story.peek(tine, run, 2, place) == bytes(8)
        else:
            refused = tine("peek", run, "--step", 2, place)
            assert refused.code == 2 and not refused.stdout, refused


def test_no_variable_of_a_library_stands_in_for_a_local(tine, compile_program):
    code = """#include <tine/tine.h>
    int main() {
      int table = 0, task = 0, running = 0, samples = 0;
      tine::fork([&] { table = task = running = samples = 7; }).join();
    }"""
    run = tine.run(compile_program(code)).result["run"]
    for place in ("table", "task", "running", "samples"):
        for refused in (tine("peek", run, "--step", 1, place), tine("blame", run, place)):
            assert refused.code == 2 and "for a local" in refused.stderr, refused


def test_peek_and_blame_find_members_as_the_program_would(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <array>
    struct Base { int count = 1; };
    struct Derived : Base { int count = 2; } derived;
    struct Row : Base, std::array<int, 3> {} row;
    int main() { tine::fork([] { derived.count = 42, row[0] = 10; }).join(); }"""
    run = tine.run(compile_program(code)).result["run"]
    for place, value in [("derived.count", 42), ("row[0]", 10)]:
        assert int(tine.check("peek", run, "--step", 1, place)) == value
        assert blame(tine, run, place) == [(1, "0.0", "merged")]


def test_a_reference_means_what_it_refers_to(tine, compile_program):
    """As each port of a Verilated model does."""
    code = """#include <tine/tine.h>
    unsigned long state;
    struct Model { unsigned long& port = state; } model, *top = new Model;
    unsigned long& alias = *new unsigned long();
    int main() { tine::fork([] { top->port = 41, ++model.port, alias = 43; }).join(); }"""
    run = tine.run(compile_program(code)).result["run"]
    for place, value in [("top->port", "42"), ("model.port", "42"), ("alias", "43")]:
        assert tine.check("peek", run, "--step", 1, place).strip() == value
        assert blame(tine, run, place) == [(1, "0.0", "merged")]
    assert tine.check("peek", run, "--step", 1, "top->port:1").strip().endswith(": 2a")
    assert tine.check("peek", run, "--step", 1, "model").startswith("{port = @0x")


def test_blame_of_a_vector_or_a_string_counts_its_elements(tine, compile_program):
    code = """#include <tine/tine.h>
    std::vector<int> counts(4);
    std::vector<std::string> names(2, std::string(99, 'a'));
    int main() {
      tine::fork([] { counts[3] = 1; }).join();
      tine::fork([] { counts[0] += 2; }, {.reduce = {tine::sum(counts)}}).join();
      tine::fork([] { names[1][50] = 'b'; }).join();
    }"""
    run = tine.run(compile_program(code)).result["run"]
    assert blame(tine, run, "counts") == [(1, "0.0", "merged"), (2, "0.1", "reduced")]
    assert blame(tine, run, "names[1]") == [(3, "0.2", "merged")]
    outcome = tine("blame", run, "names")
    assert outcome.code == 2, outcome
    said = outcome.stderr
    assert "writes to those are not listed" in said and "no step wrote" not in said
    assert "no step wrote" in tine("blame", run, "names[0]").stderr


def test_peek_shows_the_members_that_dwarf_2_describes(tine, compile_program):
    code = """#include <tine/tine.h>
    struct Base { int first; };
    struct Derived : Base { std::string name; int low : 3, high : 9; } derived;
    int main() { tine::fork([] { derived = {{1}, "two", -3, 44}; }).join(); }"""
    run = tine.run(compile_program(code, "-gdwarf-2")).result["run"]
    assert tine.check("peek", run, "--step", 1, "derived").strip() == '{first = 1, name = "two", low = -3, high = 44}'


@pytest.mark.parametrize("stream", ["std::ofstream", "std::ostream"])
def test_peek_and_blame_see_what_a_child_put_in_a_streams_place(tine, compile_program, stream):
    code = """#include <tine/tine.h>
    #include <array>
    #include <fstream>
    #include <numeric>
    #include <variant>
    struct Stream : STREAM { Stream() : STREAM(ARGUMENT) {} };
    std::variant<Stream, std::array<long, 70>> sink;
    std::array<long, 70>* numbers;
    int main() {
      tine::fork([] { numbers = &sink.emplace<1>(), std::iota(numbers->begin(), numbers->end(), 0); }).join();
    }""".replace("STREAM", stream).replace("ARGUMENT", '"/dev/null"' if "ofs" in stream else "nullptr")
    run = tine.run(compile_program(code)).result["run"]
    assert tine.check("peek", run, "--step", 1, "numbers[0]").strip() == "{" + ", ".join(map(str, range(70))) + "}"
    assert blame(tine, run, "numbers[0][3]") == [(1, "0.0", "merged")]


def test_peek_sees_a_format_that_a_join_brought(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <ostream>
    std::ostream stream(nullptr);
    int main() { tine::fork([] { stream.precision(17); }).join(); }"""
    run = tine.run(compile_program(code)).result["run"]
    assert tine.check("peek", run, "--step", 1, "stream+16:1").strip().endswith(": 11")


def test_peek_and_blame_follow_a_format_through_each_step(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <cstdio>
    #include <optional>
    #include <ostream>
    std::optional<std::ostream> stream(std::in_place, nullptr);
    void Show() { std::printf("%ld ", stream->precision()); }
    int main() {
      tine::parallel_for(2, [](size_t i) { if (i % 2) stream->precision(10 + i); else stream->width(1); }), Show();
      stream->precision(20), tine::fork([] {}).join(), Show();
      tine::parallel_for(2, [](size_t i) { if (i == 0) stream.emplace(nullptr).precision(40); }), Show();
    }"""
    outcome = tine.run("--trail", "64M", compile_program(code))
    run = outcome.result["run"]
    assert outcome.stdout == "11 20 40 "
    assert [story.peek(tine, run, step, "stream+16:1")[0] for step in range(1, 6)] == [6, 11, 20, 40, 40]
    assert [step for step, *_ in blame(tine, run, "stream+16:1")] == [2, 4]


def test_peek_sees_a_file_stream_that_a_child_opened(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <fstream>
    struct { long lines; std::ofstream file; } sink;
    int main() { tine::fork([] { sink.file.open("/dev/null"), sink.lines = 3; }).join(), tine::fork([] {}).join(); }"""
    run = tine.run(compile_program(code)).result["run"]
    assert tine.check("peek", run, "--step", 1, "sink.lines") == "3\n"
    assert story.peek(tine, run, 1, "sink:256") == story.peek(tine, run, 2, "sink:256")
    assert blame(tine, run, "sink.file") == [(1, "0.0", "merged")]


def test_blame_names_both_writers_of_a_conflict(tine, compile_program):
    result = tine.run(compile_program(REPO / "tests/programs/conflict/different_bytes_of_one_int.cc")).result
    conflict = result["conflict"]
    found = blame(tine, result["run"], f"{conflict['address']}:1")
    assert [entry[1:] for entry in found] == [(conflict["other"], "merged"), (conflict["task"], "conflicted")]


@pytest.mark.parametrize("trail", ["0", "64M"])
def test_diff_finds_where_two_runs_part(tine, compile_program, trail):
    code = """#include <tine/tine.h>
    unsigned char marks[6], own;
    int main() {
      const auto read = [](int at) { return static_cast<unsigned char>(tine::io::read("live", at, 1)[0]); };
      tine::parallel_for(6, [&](size_t i) { marks[i] = read(i); });
      own = read(6);
      tine::fork([] {}).join();
    }"""

    def record(live):
        (tine.folder / "live").write_text(live)
        flags = ["--seed", 1, "--trail", trail, "--live", f"live={tine.folder / 'live'}"]
        return tine.run(*flags, compile_program(code)).result["run"]

    run = record("abcdefg")
    assert tine.check("diff", run, record("abcdefg")) == "every step is the same\n"
    in_child, in_root = tine("diff", run, record("abcDeFg")), tine("diff", run, record("abcdefG"))
    assert in_child.code == in_root.code == 1
    assert re.search(r"at step 4\n.*task 0\.3.*marks\+3 \S+  64 \| 44\n", in_child.stdout, re.S), in_child
    assert re.search(r"at step 7\n.* own \S+  67 \| 47\n", in_root.stdout, re.S), in_root


def test_a_trail_keeps_to_its_budget(tine):
    budgets = [(), ("--trail", 0), ("--trail", "100K")]
    sizes = [story.record(tine, *flags).result["stats"]["trail_bytes"] for flags in budgets]
    assert sizes[:2] == [0, 0] and 0 < sizes[2] <= 100 << 10


def test_no_namesake_stands_in_for_a_constant(tine, compile_program):
    source = r"""
    #include <tine/tine.h>
    #include <cstdio>
    static int latency[3] = {10, 20, 30};  // Never written, so the optimiser makes it read-only.
    namespace dma { int latency[3]; }
    extern const int limit = 100;
    int Count() { static int limit; return ++limit; }
    int main(int argc, char**) {
      Count();
      tine::parallel_for(3, [](std::size_t i) { dma::latency[i] = latency[i] + 1; });
      std::printf("%d %d %d %p\n", latency[argc], dma::latency[argc], Count(), static_cast<const void*>(&limit));
    }
    """
    run = tine.run(compile_program(source, "-O2", "-g")).result["run"]
    values = {"latency": "{10, 20, 30}", "::latency": "{10, 20, 30}", "dma::latency": "{11, 21, 31}", "limit": "100"}
    assert {name: tine.check("peek", run, "--step", 3, name).strip() for name in values} == values
    assert blame(tine, run, "latency[1]") == []


def test_the_readmes_blame_works_on_the_regression(tine):
    place = re.search(r"^tine blame RUN '(.*)'", (REPO / "README.md").read_text(), re.MULTILINE)[1]
    run = tine.run(BUILD / "examples/regression", "--", "--tests", 20, "--rounds", 1, "--length", 20).result["run"]
    assert [task for _, task, _ in blame(tine, run, place)] == ["0.17"]


def test_peek_needs_no_sandbox_for_each_task_that_it_reads(tine, compile_program):
    source = """
    #include <tine/tine.h>
    #include <algorithm>
    unsigned traces[400][2048];
    int main() {
      tine::parallel_for(400, [](std::size_t i) {
        std::ranges::fill(traces[i], i + 1);
        tine::fork([] {}, {.keep = tine::only()}).join();
      }, {.keep = tine::only(traces)});
    }
    """
    run = tine.run("--trail", "64M", compile_program(source)).result["run"]
    few_files = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1536, 1536))
    traces = tine.check("peek", run, "--step", 800, "traces", "--raw", preexec_fn=few_files).encode(errors="surrogateescape")
    assert traces == b"".join(struct.pack("<I", i + 1) * 2048 for i in range(400))


def test_peek_and_blame_make_again_what_a_small_host_has_let_go(tine, compile_program, tmp_path):
    source = """
    #include <tine/tine.h>
    unsigned long coverage[32][1 << 17];
    int main() {
      tine::parallel_for(1500, [](std::size_t i) {
        for (auto& region : coverage) {
          for (int bin = 0; bin < 100; ++bin) region[bin] += bin == 0 ? 1 : i + 1;
        }
      }, {.keep = tine::only(), .reduce = {tine::sum(coverage)}});
    }
    """
    run = tine.run("--memory", "1G", compile_program(source)).result["run"]
    script = f'mount -t tmpfs small /sys/fs/cgroup && echo {256 << 20} > /sys/fs/cgroup/memory.max && exec "$@"'
    with Tine(tine.folder, "unshare") as small:
        command = "-rm", "sh", "-c", script, "sh", TINE
        assert small.check(*command, "peek", run, "--step", 1490, "coverage[0][0]") == "1490\n"
        assert len(small.check(*command, "blame", run, "coverage[0][0]").splitlines()) == 1500


REVERSED = """
#include <array>
struct Reversed : std::array<int, 4> {
  int& operator[](auto i) { return data()[3 - i]; }
};
"""


@pytest.mark.parametrize("defined_apart", [False, True])
def test_an_index_operator_that_is_a_template_is_not_taken_for_the_librarys(tine, compile_program, tmp_path, defined_apart):
    (tmp_path / "lanes.cc").write_text(REVERSED + "Reversed lanes;")
    user = "#include <tine/tine.h>\nint main() { tine::parallel_for(4, [](std::size_t i) { lanes[i] = 10 + i; }); }"
    source = REVERSED + ("extern " if defined_apart else "") + "Reversed lanes;\n" + user
    run = tine.run(compile_program(source, *[str(tmp_path / "lanes.cc")] * defined_apart)).result["run"]
    assert tine("peek", run, "--step", 4, "lanes[0]").code == 2
    assert tine("blame", run, "lanes[0]").code == 2


MOVING = """#include <tine/tine.h>
std::vector<long> reused, scratch(100), grown(4), nested;
int main() {
  tine::parallel_for(4, [](std::size_t i) { scratch[i] = grown[i] = i + 1; });
  scratch = std::vector<long>();
  reused.resize(100);
  grown.push_back(0);
  tine::fork([] { grown[2] = reused[1] = 9; }).join();
  tine::fork([] { grown.resize(50); }).join();
  tine::fork([] { grown[3] = 9; }).join();
  tine::fork([] {
    nested.resize(2);
    tine::parallel_for(2, [](std::size_t i) { nested[i] = 1; });
    nested.resize(50);
  }).join();
}"""


@pytest.mark.parametrize("trail", TRAILS)
def test_blame_follows_a_vector_whose_block_changes(tine, compile_program, trail):
    run = tine.run("--trail", trail, compile_program(MOVING)).result["run"]
    # The record cannot tell a block that was used again from one that was moved.
    assert [task for _, task, _ in blame(tine, run, "reused[1]", code=2)] == ["0.4"]
    for place, writers in {"grown[2]": ["0.2", "0.4", "0.5"], "nested[1]": ["0.7.1", "0.7"]}.items():
        assert [task for _, task, _ in blame(tine, run, place)] == writers, place
    assert [task for _, task, _ in blame(tine, run, "grown")] == [f"0.{child}" for child in range(7)]


def test_blame_gives_the_address_of_a_block_that_was_written_under_another_name(tine, compile_program):
    code = """#include <tine/tine.h>
    std::vector<long> results;
    int main() {
      std::vector<long> local(4);
      tine::parallel_for(4, [&](std::size_t i) { local[i] = 7; });
      results = std::move(local);
      tine::fork([] {}).join();
    }"""
    run = tine.run(compile_program(code)).result["run"]
    outcome = tine("blame", run, "results[2]")
    assert outcome.code == 2, outcome
    said = outcome.stderr
    assert "last at step 3 by task 0.2" in said and "no step wrote" not in said
    assert blame(tine, run, re.search(r"blame (0x\w+:8) too", said)[1]) == [(3, "0.2", "merged")]


def test_an_index_template_that_left_no_code_is_not_taken_for_the_librarys(tine, compile_program):
    user = "#include <tine/tine.h>\nReversed lanes;\nint main() { tine::fork([] { lanes[0] = 5; }).join(); }"
    assert tine("peek", tine.run(compile_program(REVERSED + user)).result["run"], "--step", 1, "lanes[0]").code == 2


def test_nor_is_one_that_left_no_code_in_another_file_than_the_variables(tine, compile_program, tmp_path):
    (tmp_path / "lanes.cc").write_text(REVERSED + "Reversed lanes;")
    user = "#include <tine/tine.h>\nextern Reversed lanes;\nint main() { tine::fork([] { lanes[0] = 5; }).join(); }"
    run = tine.run(compile_program(REVERSED + user, str(tmp_path / "lanes.cc"))).result["run"]
    assert tine("peek", run, "--step", 1, "lanes[0]").code == 2
