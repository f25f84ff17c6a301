"""A job's history of builds, for `tine rerun` and `tine why`."""

import json
from pathlib import Path
from typing import Any

from harness.build import compile_program

# It shows all that it was given. With each bug, it fails for some of that.
BENCH = r"""
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <random>
#include <string>
int Fail(const std::string& why) { return std::cout << "%Error: " << why << '\n', 1; }
int main(int argc, char** argv) {
  std::string all, rom;
  for (int i = 1; i < argc; ++i) all += std::string("[") + argv[i] + "]";
  std::getline(std::ifstream("rom"), rom);
  const char* mode = std::getenv("MODE");
  std::cout << "build " << BUILD << "\nargs " << all << "\nrom " << rom << "\nmode " << (mode ? mode : "") << '\n';
  std::cout << "entropy " << std::random_device()() << std::endl;
  const auto now = std::chrono::system_clock::now().time_since_epoch().count();
  if (all.contains("+clock")) std::ofstream("clock") << now;
  if (all.contains("+stamped") && BUILD > 0) return Fail("late by " + std::to_string(now));
  if (all.contains("+flaky") && std::mt19937(now)() % 2) return Fail("late by " + std::to_string(now));
  if (BUILD == 2) return Fail("tb.sv:7: the reset never ends");
  if (rom == "bad") return Fail("tb.sv:9: illegal instruction");
  if (BUILD >= 3 && all.contains("+seed=13]")) return Fail("fifo.sv:" + std::to_string(10 * BUILD) + ": overflow");
}
"""
GOOD, ALSO_GOOD, BROKEN, BAD, ALSO_BAD = range(5)


def build_of(number: int) -> Path:
    return Path(compile_program(BENCH, f"-DBUILD={number}", "-std=c++23"))


def runs_of(tine: Any) -> list[dict[str, Any]]:
    return list(json.loads(tine.check("ls", "--json")))


def why(tine: Any, run: str, test: str | None, code: int = 0) -> dict[str, Any]:
    """Its JSON. It must leave no run behind."""
    before = [each["run"] for each in runs_of(tine)]
    asked = tine("why", run, *(["--task", test] if test else []), "--json")
    assert asked.code == code, asked
    assert [each["run"] for each in runs_of(tine)] == before, asked
    return dict(json.loads(asked.stdout))
