"""Programs that still get past the contract. journal/bugs has what was tried for each."""

import os
import subprocess
from pathlib import Path

import subprocess

import pytest

RECURSION_OF_FORKS = """
#include <tine/tine.h>
void Split(int depth) {
  if (depth > 0) tine::parallel_for(2, [=](std::size_t) { Split(depth - 1); });
}
int main() { return tine::fork_each(1, [](std::size_t) { Split(60); }, {.max_ticks = 1000}).join_all().size() != 1; }
"""

STORE_WHERE_A_STREAM_WAS = """
#include <tine/tine.h>
#include <fstream>
alignas(64) long arena[80];
int main() {
  new (arena) std::STREAM;
  tine::parallel_for(2, [](std::size_t i) { reinterpret_cast<ELEMENT*>(&arena[WORD])[i] = 7; });
  return arena[WORD] != (7L << 8 * sizeof(ELEMENT) | 7);
}
"""

MOVED_BY_A_LOOP_OF_CALLS = """
#include <tine/tine.h>
int* results = new int[4]();
[[gnu::noinline]] int Get(int i) { return results[i]; }
int main() {
  tine::parallel_for(2, [](std::size_t i) {
    if (i == 1) return void(results[2] = 7);
    int* larger = new int[8];
    for (int k = 0; k < 4; ++k) larger[k] = Get(k);
    delete[] std::exchange(results, larger);
  });
}
"""

CHANGES_A_CAPTURE = """
#include <tine/tine.h>
struct Handle {
  Handle(int number, int* at) : number(number), at(at) {}
  Handle(Handle&& other) : number(std::exchange(other.number, -1)), at(other.at) {}
  ~Handle() {}
  int number;
  int* at;
};
int taken[2];
int main() {
  int* const places[] = {new int, new int, new int};
  tine::parallel_for(2, [&, handle = Handle(1, places[2])](std::size_t i) mutable { CHANGE; });
}
"""

CLOSES_A_CAPTURE = """
#include <tine/tine.h>
#include <variant>
int closings[3];
struct Handle {
  Handle(int number) : number(number) {}
  Handle(Handle&& other) : number(std::exchange(other.number, 0)) {}
  void operator=(Handle&& other) { Close(), number = std::exchange(other.number, 0); }
  ~Handle() { Close(); }
  void Close() { ++closings[number], number = 0; }
  int number;
};
int main() {
  tine::parallel_for(1, [handle = CAPTURE(Handle(1))](std::size_t) mutable { CHANGE; });
  return closings[1] != 1;
}
"""

TAKES_A_KEY = """
#include <pthread.h>
#include <tine/tine.h>
pthread_key_t keys[2];
int main() {
  tine::parallel_for(2, [](std::size_t i) { pthread_key_create(&keys[i], nullptr); });
  return keys[0] == keys[1];
}
"""


def test_a_store_to_a_buffer_that_a_sibling_moved_through_calls_conflicts(tine, compile_program):
    assert tine.run(compile_program(MOVED_BY_A_LOOP_OF_CALLS)).result["status"] == "conflict"


@pytest.mark.xfail(reason="W19: loads leave no trace, so a copy by a function in another file is not seen", strict=True)
def test_a_store_to_a_buffer_that_a_sibling_moved_through_another_file_conflicts(tine, compile_program):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("gnu::noinline", "gnu::weak")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.xfail(reason="W19: the pass knows only Boost's pointers that hold no address", strict=True)
def test_a_store_to_a_vector_with_any_kind_of_pointer_that_a_sibling_grew_conflicts(tine, compile_program):
    program = Path(__file__).parents[1] / "programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc"
    source = program.read_text().replace("offset_ptr", "relative_pointer")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("element, status", [(99, "conflict"), (100, "ok")])
def test_a_vector_whose_pointers_cannot_throw_writes_just_what_it_moves(tine, compile_program, optimisation, element, status):
    program = Path(__file__).parents[1] / "programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc"
    source = program.read_text().replace("offset_ptr", "relative_pointer").replace("other) :", "other) noexcept :")
    source = source.replace("*() const {", "*() const noexcept {").replace("if (shrinks) results.reserve", "results.reserve")
    source = source.replace("results[90]", f"arena[100 + {element}]")
    assert tine.run(compile_program(source, optimisation)).result["status"] == status


@pytest.mark.parametrize("copied, status", [(3, "conflict"), (2, "ok")])
def test_a_block_that_a_task_copied_and_its_child_freed_is_written(tine, compile_program, copied, status):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)",
                                              f"volatile int count = {copied}; std::copy_n(results, +count, larger)")
    source = source.replace("delete[] std::exchange(results, larger)", "tine::fork([&] { delete[] std::exchange(results, larger); }).join()")
    assert tine.run(compile_program(source)).result["status"] == status


def test_a_copy_that_only_drops_adds_no_conflict(tine, compile_program):
    copy = "tine::fork([&] { std::copy_n(results, 4 + i, larger); }, {.keep = tine::only()}).join()"
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)", copy)
    assert tine.run(compile_program(source)).result["status"] == "ok"


@pytest.mark.parametrize("optimisation, read, status", [
    ("-O2", "total = block[5]", "ok"),
    ("-O2", "kept = new int(3 * block[5])", "conflict"),
    ("-O0", "total = block[5]", "conflict"),
    ("-O0", "if (block[5] == 1) total = 1", "ok"),
])
def test_which_reads_count_as_copies_is_as_rule_4_says(tine, compile_program, optimisation, read, status):
    source = """
    #include <tine/tine.h>
    int *block = new int[8](), *kept, total;
    int main() {
      tine::parallel_for(2, [](std::size_t i) {
        if (i == 0) return void(block[5] = 7);
        READ;
        delete[] block;
      });
    }
    """
    assert tine.run(compile_program(source.replace("READ", read), optimisation)).result["status"] == status


def test_a_store_to_a_buffer_that_a_siblings_child_copied_conflicts(tine, compile_program):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)",
                                              "tine::fork([&] { std::copy_n(results, 4 + i, larger); }).join()")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("capture, change", [
    ("Handle", "handle.Close()"),
    ("Handle", "handle = Handle(2)"),
    ("std::variant<Handle, char>", "handle.emplace<char>()"),
])
def test_a_capture_that_a_child_closed_is_not_closed_again(tine, compile_program, capture, change):
    assert tine.run(compile_program(CLOSES_A_CAPTURE.replace("CAPTURE", capture).replace("CHANGE", change))).code == 0


def test_a_store_to_a_buffer_that_a_siblings_child_copied_under_only_conflicts(tine, compile_program):
    copy = "tine::fork([&] { std::copy_n(results, 4 + i, larger); }, {.keep = tine::only(std::span(larger, 4))}).join()"
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)", copy)
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("keep", ["tine::only(line)", "tine::everything()"])
def test_a_grandchild_may_copy_from_millions_of_places(tine, compile_program, keep):
    source = """
    #include <tine/tine.h>
    #include <cstring>
    std::vector<char> memory(10'000'000);
    char line[1];
    volatile std::size_t size = 1;
    void Read() { for (std::size_t at = 0; at < memory.size(); at += 2) std::memcpy(line, &memory[at], size); }
    int main() { tine::fork([] { tine::fork(Read, {.keep = KEEP}).join(); }).join(); }
    """
    outcome = tine.run(compile_program(source.replace("KEEP", keep)))
    assert outcome.code == 0, outcome


def test_a_capture_that_two_children_changed_is_not_closed_again_in_silence(tine, compile_program):
    source = CLOSES_A_CAPTURE.replace("parallel_for(1,", "parallel_for(2,").replace("CAPTURE", "Handle").replace(
        "(std::size_t)", "(std::size_t i)").replace("CHANGE", "i == 0 ? handle.Close() : void(handle.number = 0)")
    outcome = tine.run(compile_program(source))
    assert outcome.code == 0 or "two children" in str(outcome.result["failure"])


def test_a_count_that_a_child_dropped_is_not_dropped_again_if_its_copy_is_elsewhere(tine, compile_program, tmp_path):
    counted = """
    #include <tine/tine.h>
    inline int references[2];
    struct Counted {
      Counted(int number) : number(number) { ++references[number]; }
      Counted(const Counted& other);
      ~Counted() { --references[number]; }
      int number;
    };
    """
    (tmp_path / "copy.cc").write_text(counted + "Counted::Counted(const Counted& other) : Counted(other.number) {}")
    source = counted + """
    int main() {
      tine::parallel_for(1, [owned = std::make_unique<int>(), one = Counted(1)](std::size_t) mutable {
        --references[1], one.number = 0;
      });
      return references[1];
    }
    """
    assert tine.run(compile_program(source, tmp_path / "copy.cc")).code == 0


def test_max_ticks_stops_a_recursion_of_forks(tine, compile_program):
    outcome = tine.run("--slots", 1, "--timeout", 60, compile_program(RECURSION_OF_FORKS))
    assert outcome.code == 0 and outcome.result["steps"] < 400, outcome


def test_max_ticks_lets_a_long_chain_of_forks_end(tine, compile_program):
    source = """
    #include <tine/tine.h>
    int Chain(int left) { return left == 0 ? 0 : 1 + tine::fork([=] { return Chain(left - 1); }).join(); }
    int main() { return tine::fork([] { return Chain(150); }, {.max_ticks = 1000}).join() != 150; }
    """
    outcome = tine.run("--slots", 1, "--memory", "1G", compile_program(source))
    assert outcome.code == 0, outcome


NM1 = pytest.mark.xfail(reason="NM1: without marks, a store to an abandoned stream looks like the library's", strict=True)


@pytest.mark.parametrize("stream, word, element", [
    ("ostream(nullptr)", 2, "int"),
    pytest.param("ostream(nullptr)", 2, "char", marks=NM1),
    pytest.param("ofstream", 32, "int", marks=NM1),
])
def test_unmarked_stores_where_a_stream_was_abandoned_are_merged(tine, compile_program, stream, word, element):
    source = STORE_WHERE_A_STREAM_WAS.replace("STREAM", stream).replace("WORD", str(word)).replace("ELEMENT", element)
    assert tine.run(compile_program(source, "-fno-tine-marks")).code == 0


@pytest.mark.xfail(reason="H10: ticks in a file of assembly changed what other files read of it", strict=True)
def test_max_ticks_stops_a_loop_in_a_file_of_assembly(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.s")).code == 0


def test_a_member_that_a_copy_logs_by_another_files_function_is_not_merged(tine, compile_program, tmp_path):
    (tmp_path / "log.cc").write_text("int most; void Log(int number) { if (number > most) most = number; }")
    source = """
    #include <tine/tine.h>
    #include <memory>
    extern int most;
    void Log(int);
    struct Traced {
      Traced() {}
      Traced(const Traced& other) : number(other.number) { Log(number); }
      ~Traced() { Log(number); }
      int number = 1;
    };
    int main() {
      tine::parallel_for(2, [owned = std::make_unique<int>(), traced = Traced()](std::size_t i) mutable { traced.number += i; });
      return most != 1;
    }
    """
    assert tine.run(compile_program(source, tmp_path / "log.cc")).code == 0


COPY_CALLS_OUT = """
#include <tine/tine.h>
#include <memory>
extern int numbers[3];
void Note(int number, int change);
struct Value {
  Value() { Note(number, 1); }
  Value(const Value& other) : number(other.number) { Note(number, 1); }
  ~Value() { Note(number, -1); }
  int number = 1;
};
int main() {
  tine::parallel_for(2, [owned = std::make_unique<int>(), value = Value()](std::size_t i) mutable { if (i == 1) CHANGE; });
  return numbers[1] != 0 || numbers[2] != 0;
}
"""
COUNTS = "int numbers[3]; void Note(int number, int change) { numbers[number] += change; }"
LOGS = "int numbers[3]; void Note(int number, int) { numbers[2] |= number == 2; }"
REPLACES = COPY_CALLS_OUT.replace("CHANGE", "Note(value.number, -1), Note(value.number = 2, 1)")
STORES = COPY_CALLS_OUT.replace("CHANGE", "value.number = 2")


def prebuilt(source, folder):
    (folder / "prebuilt.cc").write_text(source)
    subprocess.run(["clang++-19", "-c", "prebuilt.cc"], cwd=folder, check=True)
    return folder / "prebuilt.o"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("source, note", [(REPLACES, COUNTS), (STORES, LOGS)], ids=["counts", "logs"])
def test_a_copy_is_followed_through_two_other_files(tine, compile_program, tmp_path, source, note, optimisation):
    (tmp_path / "near.cc").write_text("void Far(int, int); void Note(int number, int change) { Far(number, change); }")
    (tmp_path / "far.cc").write_text(note.replace("Note", "Far"))
    assert tine.run(compile_program(source, tmp_path / "near.cc", tmp_path / "far.cc", optimisation)).code == 0


@pytest.mark.parametrize("source, note", [(REPLACES, COUNTS), (STORES, LOGS)], ids=["counts", "logs"])
def test_what_a_prebuilt_function_does_for_a_copy_is_not_guessed(tine, compile_program, tmp_path, source, note):
    outcome = tine.run(compile_program(source, prebuilt(note, tmp_path)))
    assert outcome.code == 0 or "change a local copy" in outcome.result["failure"]["reason"], outcome


@pytest.mark.xfail(reason="NNZ3: a prebuilt function may count a reference by the number that it is given", strict=True)
def test_a_child_may_change_a_member_that_a_copy_logs_by_a_prebuilt_function(tine, compile_program, tmp_path):
    assert tine.run(compile_program(STORES, prebuilt(LOGS, tmp_path))).code == 0


NNK3 = pytest.mark.xfail(reason="NNK3: nothing shows that a member which a move only copies is a handle", strict=True)


@pytest.mark.parametrize("is_prebuilt, change", [
    (False, "lease = Lease(2)"),
    pytest.param(True, "lease = Lease(2)", marks=NNK3),
    pytest.param(False, "++closings[lease.slot], lease.slot = 2", marks=NNK3),
])
def test_a_slot_that_a_child_replaced_beside_its_owner_is_not_closed_again(tine, compile_program, tmp_path, is_prebuilt, change):
    lease = """
    inline int closings[3];
    struct Lease {
      Lease(int slot) : slot(slot) {}
      Lease(Lease&& other) : owns(other.owns), slot(other.slot) { other.owns = false; }
      void operator=(Lease&& other);
      ~Lease();
      bool owns = true;
      int slot;
    };
    """
    own_file = lease + """
    Lease::~Lease() { if (owns) ++closings[slot]; }
    """
    if "Lease(2)" in change:
        own_file += "void Lease::operator=(Lease&& other) { closings[slot] += owns, slot = other.slot, other.owns = false; }"
    (tmp_path / "lease.cc").write_text(own_file)
    source = "#include <tine/tine.h>" + lease + """
    int main() {
      tine::parallel_for(1, [lease = Lease(1)](std::size_t) mutable { CHANGE; });
      return closings[1] != 1;
    }
    """
    other = prebuilt(own_file, tmp_path) if is_prebuilt else tmp_path / "lease.cc"
    outcome = tine.run(compile_program(source.replace("CHANGE", change), other))
    assert outcome.code == 0 or "change a local copy" in outcome.result["failure"]["reason"], outcome


@pytest.mark.parametrize("up, down", [
    ("Count(id, true)", "Count(id, false)"),
    ("Add(id, weight)", "Add(id, -weight)"),
    pytest.param("Step(id, true)", "Step(id, false)", marks=pytest.mark.xfail(
        reason="NOM11: the sign of an amount is not followed through a local", strict=True)),
])
def test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount(tine, compile_program, up, down):
    source = """
    #include <tine/tine.h>
    #include <memory>
    int counts[3], weight = 3;
    void Add(int id, int amount) { counts[id] += amount; }
    void Count(int id, bool up) { counts[id] += up ? 1 : -1; }
    void Step(int id, bool up) { const int step = up ? 1 : -1; counts[id] += step; }
    struct Counted {
      Counted() { UP; }
      Counted(const Counted& other) : id(other.id) { UP; }
      ~Counted() { DOWN; }
      void Replace() { DOWN, id = 2, UP; }
      int id = 1;
    };
    int main() {
      tine::parallel_for(1, [one = Counted(), owned = std::make_unique<int>()](std::size_t) mutable { one.Replace(); });
      return counts[1] != 0 || counts[2] != 0;
    }
    """
    assert tine.run(compile_program(source.replace("UP", up).replace("DOWN", down))).code == 0


@pytest.mark.xfail(reason="NOM1: any negative argument is taken for the amount", strict=True)
def test_statistics_that_are_kept_with_a_negative_argument_are_not_merged(tine, compile_program):
    source = """
    #include <tine/tine.h>
    #include <memory>
    int made[3], gone[3];
    void Note(int* table, int kind, int size, int /*tag*/) { table[kind] += size; }
    struct Packet {
      Packet() = default;
      Packet(const Packet& other) : kind(other.kind) { Note(made, kind, 8, -1); }
      ~Packet() { Note(gone, kind, 8, -1); }
      int kind = 1;
    };
    int main() {
      tine::parallel_for(1, [packet = Packet(), owned = std::make_unique<int>()](std::size_t) mutable { packet.kind = 2; });
      return gone[2];
    }
    """
    outcome = tine.run(compile_program(source))
    assert outcome.code == 0 or "change a local copy" in outcome.result["failure"]["reason"], outcome


@pytest.mark.parametrize("assignment", [
    "std::destroy_at(this), std::construct_at(this, std::move(other))",
    pytest.param("int old = slot; slot = other.slot, other.slot = old", marks=pytest.mark.xfail(
        reason="NOM3: a store to the other object's member looks like a copy", strict=True)),
], ids=["destroyed", "swapped"])
def test_a_slot_is_not_closed_again_however_its_assignment_gives_it_up(tine, compile_program, assignment):
    source = """
    #include <tine/tine.h>
    #include <memory>
    int closings[3];
    struct Lease {
      Lease(int slot) : slot(slot) {}
      Lease(Lease&& other) : owns(std::exchange(other.owns, false)), slot(other.slot) {}
      void operator=(Lease&& other) { ASSIGNMENT; }
      ~Lease() { closings[slot] += owns; }
      bool owns = true;
      int slot;
    };
    int main() {
      tine::parallel_for(1, [lease = Lease(1)](std::size_t) mutable { lease = Lease(2); });
      return closings[1] != 1;
    }
    """
    outcome = tine.run(compile_program(source.replace("ASSIGNMENT", assignment)))
    assert outcome.code == 0 or "change a local copy" in outcome.result["failure"]["reason"], outcome


def test_a_destructor_that_tests_many_members_adds_little_to_a_build(tine, tmp_path):
    bins = range(8000)
    source = ("struct Coverage {" + "".join(f"int b{i};" for i in bins) + "int Hit(); DESTRUCTOR } coverage;" +
              "int Coverage::Hit() { int hit = 0;" + "".join(f"if (b{i}) ++hit;\n" for i in bins) + "return hit; }")

    def cpu_seconds(destructor):
        (tmp_path / "coverage.cc").write_text(source.replace("DESTRUCTOR", destructor))
        before = os.times().children_user
        assert tine("c++", "-O0", "-c", tmp_path / "coverage.cc", "-o", tmp_path / "coverage.o").code == 0
        return os.times().children_user - before

    assert cpu_seconds("~Coverage() { Hit(); }") < 1 + 5 * cpu_seconds("")


@pytest.mark.parametrize("destructor", [
    "if (destructions++ == 0 && number == 1) delete block",  # The fork's copy is destroyed first.
    pytest.param("seen += number == 2", marks=pytest.mark.xfail(
        reason="NOC1: the member that a child changed may be what says that it has freed the block", strict=True)),
], ids=["owner", "counter"])
def test_a_child_that_frees_a_block_changes_only_the_capture_that_owned_it(tine, compile_program, destructor):
    source = """
    #include <tine/tine.h>
    #include <memory>
    int *block = new int, destructions, seen;
    struct Capture {
      ~Capture() { DESTRUCTOR; }
      int number = 1;
    };
    int main() {
      tine::parallel_for(2, [owned = std::make_unique<int>(), capture = Capture()](std::size_t i) mutable {
        if (i == 1) delete block, capture.number = 2;
      });
      return seen;
    }
    """
    outcome = tine.run(compile_program(source.replace("DESTRUCTOR", destructor)))
    assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H10: prebuilt code has no room for a tick", strict=True)
def test_max_ticks_stops_a_loop_in_prebuilt_code(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    subprocess.run(["as", "--noexecstack", "spin.s", "-o", "spin.o"], cwd=tmp_path, check=True)
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.o")).code == 0


@pytest.mark.xfail(reason="W19: a member that no destructor reads is not known for a handle", strict=True)
def test_two_children_that_reset_a_capture_from_outside_fail(tine, compile_program):
    source = CHANGES_A_CAPTURE.replace("CHANGE", "taken[i] = handle.number, handle.number = -1")
    assert tine.run(compile_program(source)).result["status"] != "ok"


def test_children_may_walk_a_pointer_in_a_class_with_a_destructor(tine, compile_program):
    assert tine.run(compile_program(CHANGES_A_CAPTURE.replace("CHANGE", "handle.at = places[i]"))).code == 0


def test_children_may_walk_a_pointer_in_a_class_whose_destructor_is_elsewhere(tine, compile_program):
    source = CHANGES_A_CAPTURE.replace("~Handle() {}", "~Handle();") + "[[gnu::weak]] Handle::~Handle() {}"
    assert tine.run(compile_program(source.replace("CHANGE", "handle.at = places[i]"))).code == 0


LIST = """
#include <tine/tine.h>
#include <string>
struct List {
  List();
  List(List&& other);
  ~List();
  int *owned, *at;
  std::string name;
};
"""

LISTS_OWN_FILE = LIST + """
List::List() : owned(new int), at(new int) {}
List::List(List&& other) : owned(std::exchange(other.owned, nullptr)), at(other.at) {}
[[gnu::weak]] List::~List() { delete owned; }
"""

WALKS_A_LIST = LIST + """
int main() {
  int* const places[] = {new int, new int};
  tine::parallel_for(2, [&, list = List()](std::size_t i) mutable { list.at = places[i]; });
}
"""


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
def test_children_may_walk_a_pointer_in_a_class_from_another_file(tine, compile_program, tmp_path, optimisation):
    (tmp_path / "list.cc").write_text(LISTS_OWN_FILE.replace("[[gnu::weak]]", ""))
    assert tine.run(compile_program(WALKS_A_LIST, tmp_path / "list.cc", optimisation)).code == 0


@pytest.mark.parametrize("is_prebuilt", [False, True])
def test_children_may_not_both_take_a_pointer_that_another_file_frees(tine, compile_program, tmp_path, is_prebuilt):
    """That destructor replaces one that does not free it."""
    (tmp_path / "list.cc").write_text(LISTS_OWN_FILE)
    (tmp_path / "frees.cc").write_text(LIST.replace("#include <tine/tine.h>", "") + "List::~List() { if (owned) delete at; }")
    if is_prebuilt:
        subprocess.run(["clang++-19", "-c", "frees.cc"], cwd=tmp_path, check=True)
    program = compile_program(WALKS_A_LIST, tmp_path / "list.cc", tmp_path / ("frees.o" if is_prebuilt else "frees.cc"))
    assert "two children each took" in tine.run(program).result["failure"]["reason"]


@pytest.mark.xfail(reason="K26: a prebuilt destructor may free any pointer in its object", strict=True)
def test_children_may_walk_a_pointer_in_a_prebuilt_class(tine, compile_program, tmp_path):
    (tmp_path / "list.cc").write_text(LISTS_OWN_FILE.replace("<tine/tine.h>", "<utility>"))
    subprocess.run(["clang++-19", "-c", "list.cc"], cwd=tmp_path, check=True)
    assert tine.run(compile_program(WALKS_A_LIST, tmp_path / "list.o")).code == 0


def test_children_that_first_use_a_prebuilt_librarys_facets_do_not_conflict(tine, compile_program, tmp_path):
    (tmp_path / "facets.cc").write_text("""
    #include <locale>
    template <int> struct Facet : std::locale::facet { static inline std::locale::id id; };
    template <int kKind> bool Use(std::locale& locale, bool adds) {
      if (adds) locale = std::locale(locale, new Facet<kKind>);
      return std::has_facet<Facet<kKind>>(locale);
    }
    bool (*const uses[])(std::locale&, bool) = {Use<0>, Use<1>, Use<2>, Use<3>};
    bool Use(int kind, std::locale& locale, bool adds) { return uses[kind](locale, adds); }
    """)
    subprocess.run(["clang++-19", "-std=c++20", "-c", "facets.cc"], cwd=tmp_path, check=True)
    source = """
    #include <tine/tine.h>
    #include <cassert>
    #include <locale>
    bool Use(int kind, std::locale& locale, bool adds = false);
    int main() {
      std::locale made[6];
      tine::parallel_for(2, [&](std::size_t i) {
        tine::parallel_for(3, [&](std::size_t kind) { assert(Use(kind, made[3 * i + kind], true)); });
        std::locale* const first = &made[3 * i];
        tine::fork([=] { assert(Use(3, *first, true) && Use(0, *first) && !Use(1, *first)); }, {.keep = tine::only()}).join();
      });
      for (int i = 0; i < 6; ++i) {
        for (int kind = 0; kind < 4; ++kind) assert(Use(kind, made[i]) == (kind == i % 3));
      }
    }
    """
    outcome = tine.run(compile_program(source, tmp_path / "facets.o"))
    assert outcome.code == 0, outcome


def test_children_that_each_keep_a_thread_key_do_not_conflict(tine, compile_program):
    assert tine.run(compile_program(TAKES_A_KEY)).code == 0


def test_children_whose_names_pick_one_thread_key_do_not_conflict(tine, compile_program):
    source = TAKES_A_KEY.replace("parallel_for(2,", "parallel_for(27238,").replace(
        "pthread_key_create(&keys[i], nullptr)", "if (i == 9013 || i == 27237) pthread_key_create(&keys[i == 27237], nullptr)")
    assert tine.run(compile_program(source)).code == 0


@pytest.mark.xfail(reason="K68: a key has 31 bits, so the names of some cousins pick the same one", strict=True)
def test_cousins_whose_names_pick_one_thread_key_do_not_conflict(tine, compile_program):
    source = TAKES_A_KEY.replace("parallel_for(2,", "parallel_for(27238,").replace(
        "pthread_key_create(&keys[i], nullptr)",
        "if (i == 9013 || i == 27237) tine::fork([i] { pthread_key_create(&keys[i == 27237], nullptr); }).join()")
    assert tine.run(compile_program(source)).code == 0
