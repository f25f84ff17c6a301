"""Tasks side by side, of which one removes or renames a file of the user's, lose nothing in silence (L178)."""

import subprocess

import pytest

# Its arguments are the order of the joins, and the calls of two children and then of their parent before those joins.
PROGRAM = r"""
#include <tine/tine.h>
#include <unistd.h>
#include <fstream>
#include <sstream>
void MakeCalls(std::string calls) {
  std::istringstream words(calls);
  for (std::string verb, path, other; words >> verb;) {
    if (verb == "child" && std::getline(words, other, ';')) tine::fork([&] { MakeCalls(other); }).join();
    else words >> path;
    if (verb == "write") std::ofstream(path) << "FAIL: 3 errors; PASS";
    if (verb == "append") std::ofstream(path, std::ios::app) << "new";
    if (verb == "tool") std::system(("cat < c >> " + path).c_str());
    if (verb == "unlink") unlink(path.c_str());
    if (verb == "rename" && words >> other) rename(path.c_str(), other.c_str());
  }
}
int main(int, char** words) {
  const std::string order = words[1];
  const auto parent = [&] {
    auto first = tine::fork([&] { MakeCalls(words[2]); });
    auto second = tine::fork([&] { MakeCalls(words[3]); });
    MakeCalls(words[4]);
    (order == "backward" ? second : first).join();
    (order == "backward" ? first : second).join();
  };
  if (order == "together") (void)tine::fork_each(2, [&](size_t i) { MakeCalls(words[2 + i]); }).join_all();
  else if (order == "nested") tine::fork(parent).join();
  else parent();
}"""
OLD = {"a": "last night: good", "c": "other", "d/a": "inner"}
NEW = "FAIL: 3 errors; PASS"


@pytest.fixture
def start(tine, compile_program, tmp_path):
    folder = tmp_path / "work"
    (folder / "d").mkdir(parents=True)
    for name, text in OLD.items():
        (folder / name).write_text(text)

    def run(*words):
        env = tine.env | ({"TINE_TOOLS": "cat"} if "tool" in " ".join(words) else {})
        done = subprocess.run([compile_program(PROGRAM), *words], cwd=folder, env=env, text=True, capture_output=True,
                              timeout=120, check=False)
        return done, {str(path.relative_to(folder)): path.read_text() for path in folder.rglob("*") if path.is_file()}
    return run


def assert_refused(name, done, files):
    assert (done.returncode, files) == (4, OLD), done.stderr
    assert f"tine: {name} was written by one task, and removed or renamed by another" in done.stderr


@pytest.mark.parametrize("order", ["forward", "backward", "together", "nested"])
@pytest.mark.parametrize("first, second", [("write a", "rename a b"), ("unlink a", "append a"), ("rename a b", "append a"),
                                           ("unlink a", "tool a"), ("tool a", "unlink a")])
def test_siblings_that_write_and_move_one_file_are_refused(start, order, first, second):
    assert_refused("a", *start(order, first, second, ""))


@pytest.mark.parametrize("child, parent, name", [
    ("write a", "rename a b", "a"),
    ("child append a", "unlink a", "a"),
    ("append b", "rename a b", "b"),
    ("append a", "rename c a", "a"),
    ("append d/a", "rename d e", "d/a"),
    ("rename a b", "append a", "a"),
    ("tool a", "rename a b", "a"),
    ("tool b", "rename a b", "b"),
    ("unlink a", "tool a", "a"),
    ("rename a b", "tool a", "a"),
    ("unlink a", "child tool a", "a"),
])
def test_a_parent_that_does_either_before_the_join_is_refused(start, child, parent, name):
    assert_refused(name, *start("forward", child, "", parent))


@pytest.mark.parametrize("first, second, changes", [
    ("unlink a", "unlink a", {"a": None}),
    ("rename a b", "write c", {"a": None, "b": OLD["a"], "c": NEW}),
    ("write t rename t x", "write t", {"x": NEW, "t": NEW}),
    ("write a rename a x", "write a rename a y", {"a": None, "x": NEW, "y": NEW}),
    ("tool a", "unlink d/a", {"a": OLD["a"] + OLD["c"], "d/a": None}),
    ("tool a rename a x", "tool a rename a y", {"a": None, "x": OLD["a"] + OLD["c"], "y": OLD["a"] + OLD["c"]}),
    ("tool a unlink a", "unlink a", {"a": None}),
    ("tool t rename t x", "write t", {"x": OLD["c"], "t": NEW}),
    ("unlink a tool a", "", {"a": OLD["c"]}),
    ("child unlink a; tool a", "", {"a": OLD["c"]}),
    ("child rename a b; tool b", "", {"a": None, "b": OLD["a"] + OLD["c"]}),
    ("child rename a b; write a", "", {"a": NEW, "b": OLD["a"]}),
    ("child rename a b; child write a", "", {"a": NEW, "b": OLD["a"]}),
])
def test_tasks_that_do_not_race_are_delivered(start, first, second, changes):
    done, files = start("forward", first, second, "")
    assert done.returncode == 0, done.stderr
    assert files == {name: text for name, text in (OLD | changes).items() if text}
