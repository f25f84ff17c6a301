"""A closure that children share is an ordinary object: their changes merge or conflict, whatever its classes do.

tests/programs/fork has the cases that fit in one file.
"""

import os
import subprocess

import pytest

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


def assert_conflict_in_the_closure(outcome):
    conflict = outcome.result["conflict"]
    assert conflict and (conflict["other"], conflict["task"], conflict["symbol"]) == ("0.0", "0.1", "heap"), outcome
    assert conflict["explanation"].startswith("both changed the closure (lambda at program.cc:"), outcome


@pytest.mark.parametrize("capture, change", [
    ("Handle", "handle.Close()"),
    ("Handle", "handle = Handle(2)"),
    ("std::variant<Handle, char>", "handle.emplace<char>()"),
])
def test_a_capture_that_a_child_closed_is_not_closed_again(tine, compile_program, capture, change):
    assert tine.run(compile_program(CLOSES_A_CAPTURE.replace("CAPTURE", capture).replace("CHANGE", change))).code == 0


def test_two_children_that_close_one_capture_conflict(tine, compile_program):
    source = CLOSES_A_CAPTURE.replace("parallel_for(1,", "parallel_for(2,").replace("CAPTURE", "Handle").replace(
        "(std::size_t)", "(std::size_t i)").replace("CHANGE", "i == 0 ? handle.Close() : void(handle.number = 0)")
    assert_conflict_in_the_closure(tine.run(compile_program(source)))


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


def test_a_member_that_a_copy_logs_by_another_files_function_is_merged(tine, compile_program, tmp_path):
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
      tine::parallel_for(2, [owned = std::make_unique<int>(), traced = Traced()](std::size_t i) mutable { if (i == 1) ++traced.number; });
      return most != 2;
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
  return numbers[1] != 0 || numbers[2] != LEFT;
}
"""
COUNTS = "int numbers[3]; void Note(int number, int change) { numbers[number] += change; }"
LOGS = "int numbers[3]; void Note(int number, int) { numbers[2] |= number == 2; }"
REPLACES = COPY_CALLS_OUT.replace("CHANGE", "Note(value.number, -1), Note(value.number = 2, 1)").replace("LEFT", "0")
STORES = COPY_CALLS_OUT.replace("CHANGE", "value.number = 2").replace("LEFT", "1")


def prebuilt(source, folder):
    (folder / "prebuilt.cc").write_text(source)
    subprocess.run(["clang++-19", "-c", "prebuilt.cc"], cwd=folder, check=True)
    return folder / "prebuilt.o"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("source, note", [(REPLACES, COUNTS), (STORES, LOGS)], ids=["counts", "logs"])
def test_a_member_that_two_other_files_count_or_log_is_merged(tine, compile_program, tmp_path, source, note, optimisation):
    (tmp_path / "near.cc").write_text("void Far(int, int); void Note(int number, int change) { Far(number, change); }")
    (tmp_path / "far.cc").write_text(note.replace("Note", "Far"))
    assert tine.run(compile_program(source, tmp_path / "near.cc", tmp_path / "far.cc", optimisation)).code == 0


@pytest.mark.parametrize("source, note", [(REPLACES, COUNTS), (STORES, LOGS)], ids=["counts", "logs"])
def test_a_member_that_a_prebuilt_function_counts_or_logs_is_merged(tine, compile_program, tmp_path, source, note):
    outcome = tine.run(compile_program(source, prebuilt(note, tmp_path)))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("is_prebuilt, change", [
    (False, "lease = Lease(2)"),
    (True, "lease = Lease(2)"),
    (False, "++closings[lease.slot], lease.slot = 2"),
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
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("up, down", [
    ("Count(id, true)", "Count(id, false)"),
    ("Add(id, weight)", "Add(id, -weight)"),
    ("Step(id, true)", "Step(id, false)"),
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


def test_statistics_that_a_destructor_keeps_see_a_childs_change(tine, compile_program):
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
      return gone[2] != 8;
    }
    """
    outcome = tine.run(compile_program(source))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("assignment", [
    "std::destroy_at(this), std::construct_at(this, std::move(other))",
    "int old = slot; slot = other.slot, other.slot = old",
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
    assert outcome.code == 0, outcome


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


@pytest.mark.parametrize("destructor, change", [
    ("seen += number == 2; if (destructions++ == 0 && number == 1) delete block", "delete block"),  # The fork's copy goes first.
    ("seen += number == 2", "delete block"),
    ("seen += number == 2", "void()"),
], ids=["owner", "counter", "no_free"])
def test_a_change_to_a_capture_is_merged_whether_or_not_the_child_frees_a_block(tine, compile_program, destructor, change):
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
        if (i == 1) CHANGE, capture.number = 2;
      });
      return seen != 1;
    }
    """
    outcome = tine.run(compile_program(source.replace("DESTRUCTOR", destructor).replace("CHANGE", change)))
    assert outcome.code == 0, outcome


def test_two_children_that_reset_a_capture_from_outside_conflict(tine, compile_program):
    source = CHANGES_A_CAPTURE.replace("CHANGE", "taken[i] = handle.number, handle.number = -1")
    assert_conflict_in_the_closure(tine.run(compile_program(source)))


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_children_that_walk_one_pointer_conflict_wherever_its_destructor_is(tine, compile_program, is_elsewhere):
    source = CHANGES_A_CAPTURE.replace("CHANGE", "handle.at = places[i]")
    if is_elsewhere:
        source = source.replace("~Handle() {}", "~Handle();") + "[[gnu::weak]] Handle::~Handle() {}"
    assert_conflict_in_the_closure(tine.run(compile_program(source)))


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
List::~List() { delete owned; }
"""

WALKS_A_LIST = LIST + """
int main() {
  int* const places[] = {new int, new int};
  tine::parallel_for(2, [&, list = List()](std::size_t i) mutable { list.at = places[i]; });
}
"""


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("is_prebuilt", [False, True])
@pytest.mark.parametrize("freed", ["owned", "(owned ? at : nullptr)"])
def test_children_that_walk_one_pointer_conflict_whatever_another_file_frees(tine, compile_program, tmp_path, freed, is_prebuilt,
                                                                             optimisation):
    own_file = LISTS_OWN_FILE.replace("<tine/tine.h>", "<utility>").replace("delete owned", "delete " + freed)
    (tmp_path / "list.cc").write_text(own_file)
    other = prebuilt(own_file, tmp_path) if is_prebuilt else tmp_path / "list.cc"
    assert_conflict_in_the_closure(tine.run(compile_program(WALKS_A_LIST, other, optimisation)))


@pytest.mark.parametrize("change", ["int* at = list.at; at = places[i], seen[i] = *at", "list.at = places[i], seen[i] = *list.at"])
def test_children_may_walk_a_local_copy_of_a_pointer_or_keep_only_their_results(tine, compile_program, tmp_path, change):
    source = LIST + """
    int seen[2];
    int main() {
      int* const places[] = {new int(5), new int(6)};
      tine::parallel_for(2, [&, list = List()](std::size_t i) mutable { CHANGE; }, {.keep = KEEP});
      return seen[0] != 5 || seen[1] != 6;
    }
    """
    source = source.replace("CHANGE", change).replace("KEEP", "tine::only(seen)" if change.startswith("list") else "tine::everything()")
    outcome = tine.run(compile_program(source, prebuilt(LISTS_OWN_FILE.replace("<tine/tine.h>", "<utility>"), tmp_path)))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("change, is_named", [("++counts[0], ++numbers[0]", True), ("++counts[i], ++numbers[0]", False)])
def test_a_report_names_the_closure_just_if_it_conflicts_though_a_lower_byte_does(tine, compile_program, change, is_named):
    source = """
    #include <tine/tine.h>
    #include <array>
    #include <memory>
    int numbers[2];
    int main() {
      tine::parallel_for(2, [counts = std::array<int, 2>(), owned = std::make_unique<int>()](std::size_t i) mutable { CHANGE; });
    }
    """
    outcome = tine.run(compile_program(source.replace("CHANGE", change)))
    assert outcome.result["conflict"]["symbol"].startswith("numbers"), outcome
    assert ("both changed the closure (lambda at program.cc:7:29)" in outcome.stderr) == is_named, outcome
