"""A link that a child has replaced is gone for its parent too."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <filesystem>
#include <fstream>
#include <iostream>
namespace fs = std::filesystem;
int main(int, char** argv) {
  const std::string how = argv[1], who = argv[2], name = how == "folder" ? "now/mem" : "mem";
  fs::create_directory("default");
  std::ofstream("default/mem") << "old";
  how == "folder" ? fs::create_directory_symlink("default", "now") : fs::create_symlink("default/mem", "mem");
  const auto replace = [&] {
    if (how == "rename") return std::ofstream("next") << "new", fs::rename("next", name);
    fs::remove(how == "folder" ? "now" : name);
    if (how == "folder") fs::create_directory("now");
    std::ofstream(name) << "new";
  };
  tine::fork([&] { who == "child" ? replace() : tine::fork(replace).join(); }).join();
  std::ofstream(name, std::ios::app) << "+";
  tine::fork([&] { std::cout << std::ifstream(name).rdbuf() << ' ' << std::ifstream("default/mem").rdbuf(); }).join();
  return fs::is_symlink(how == "folder" ? "now" : name);
}"""


@pytest.mark.parametrize("who", ["child", "grandchild"])
@pytest.mark.parametrize("how", ["file", "rename", "folder"])
def test_the_parent_uses_what_replaced_its_link(tine, compile_program, how, who):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how, who)
    assert (outcome.code, outcome.stdout) == (0, "new+ old"), outcome
