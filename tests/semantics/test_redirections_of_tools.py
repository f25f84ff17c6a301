"""A file that is opened between a fork and its exec counts as if the task had opened it."""

import subprocess

import pytest

from harness.listed import by_name, write_list

CAT = {"TINE_TOOLS": "cat"}
SOURCE = r"""
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <tine/tine.h>
#include <unistd.h>
#include <fstream>
#include <iostream>
extern "C" void tine_branch();
void Show(const char* path) { std::cout << std::string(std::istreambuf_iterator<char>(std::ifstream(path).rdbuf()), {}) << ';'; }
void Copy(size_t number) {
  std::ofstream("/tmp/question") << number;
  system("cat < /tmp/question > /tmp/answer");
  Show("/tmp/answer");
}
int main(int, char** argv) {
  const std::string how = argv[1] ? argv[1] : "boot";
  char line[99] = "";
  if (how == "beside") {
    FILE* tool = popen("cat < first", "r");
    const std::ifstream other("second");
    std::cout << fgets(line, sizeof line, tool);
  }
  if (how == "over") system("cat > second < first"), Show("second");
  if (how == "append") system("cat < first >> second"), system("cat < first >> third"), Show("second");
  if (how == "itself") system("cat < second > second"), Show("second");
  if (how == "flagged" || how == "inherited") {
    const int inherited = open("second", how == "inherited" ? O_WRONLY : O_RDONLY);
    if (fork() == 0) {
      dup2(open("first", O_RDONLY), 0), dup2(how == "inherited" ? inherited : open("second", O_WRONLY), 1);
      fcntl(1, F_SETFL, O_APPEND), execlp("cat", "cat", nullptr);
    }
    wait(nullptr);
  }
  if (how == "boot") fgets(line, sizeof line, popen("cat < /in/problem", "r")), tine_branch();
  if (how == "rounds") Copy(9), tine::parallel_for(2, Copy), tine::parallel_for(2, Copy);
  if (how == "shared") {
    std::ofstream("line") << "x", std::ofstream("log") << "-";
    tine::parallel_for(3, [](size_t) { system("cat < line >> log"); });
    Show("log");
  }
  if (how == "exclusive") {
    std::ofstream("line") << "x";
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 0, "line", O_RDONLY, 0);
    posix_spawn_file_actions_addopen(&actions, 1, "log", O_WRONLY | O_CREAT | O_EXCL, 0600);
    posix_spawn_file_actions_addopen(&actions, 2, "log", O_WRONLY | O_APPEND, 0);
    char* words[] = {const_cast<char*>("cat"), nullptr};
    posix_spawnp(nullptr, "cat", &actions, nullptr, words, nullptr), wait(nullptr);
    Show("log");
  }
  if (how == "emptied" || how == "made") {
    if (how == "emptied") std::ofstream("/tmp/answer") << "old";
    tine::fork([] { system("cat < /dev/null > /tmp/answer"); }).join();
    std::cout << std::ifstream("/tmp/answer").is_open(), Show("/tmp/answer");
  }
}"""


@pytest.mark.parametrize("how, text, files", [
    ("beside", "1", {"second": "2"}), ("over", "1;", {"second": "1"}), ("append", "21;", {"second": "21", "third": "1"}),
    ("itself", ";", {"second": ""}), ("flagged", "", {"second": "21"}), ("inherited", "", {"second": "21"})])
def test_a_direct_start_gives_a_tool_the_users_files_that_it_names(tine, compile_program, tmp_path, how, text, files):
    folder = tmp_path / "work"
    folder.mkdir()
    (folder / "first").write_text("1")
    (folder / "second").write_text("2")
    done = subprocess.run([compile_program(SOURCE), how], cwd=folder, env=tine.env | CAT, stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=120, check=False)
    assert (done.returncode, done.stdout) == (0, text), done
    assert {path.name: path.read_text() for path in folder.iterdir()} == {"first": "1"} | files


def test_a_tests_own_file_comes_too_late_if_the_boots_tool_read_that(tine, compile_program, tmp_path):
    (tmp_path / "usual").write_text("1")
    (tmp_path / "own").write_text("2")
    tests = {"usual": [], "own": {"files": {"problem": "own"}}}
    listed = write_list(tmp_path, tests, branch_at="call", files={"problem": "usual"})
    found = by_name(tine, tine.run("--tests", listed, compile_program(SOURCE), env=CAT).result["run"])
    assert found["usual"]["verdict"] == "passed" and "problem comes too late" in found["own"].get("reason", ""), found


@pytest.mark.parametrize("how, text", [("rounds", "9;0;1;0;1;"), ("shared", "-xxx;"), ("exclusive", "x;")])
def test_sound_redirections_work(tine, compile_program, how, text):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how, env=CAT)
    assert (outcome.code, outcome.stdout) == (0, text), outcome
    tine.check("replay", outcome.result["run"])


@pytest.mark.parametrize("how", ["emptied", "made"])
def test_a_scratch_file_that_a_childs_tool_wrote_comes_with_the_join(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how, env=CAT)
    assert (outcome.code, outcome.stdout) == (0, "1;") or "a child changed /tmp/answer" in outcome.stderr, outcome
