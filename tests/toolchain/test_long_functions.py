"""Functions that are mostly calls have one body and less inlining, and mean what they did."""

import random
import re
import subprocess

import pytest

from harness.build import COMPILER

PRELUDE = """
#include <tine/tine.h>
#include <cstdio>
#include <stdexcept>
#include <string>
int cells[64];
[[gnu::noinline]] int Report(const std::string& text) {
  if (text.size() == 23) throw std::runtime_error(text);
  return text.size() + text.back();
}
"""
MAIN = """
int main(int count, char**) {
  std::string results[2];
  const auto half = [&](std::size_t i) { results[i] = SUBJECT(cells + (count > 1 ? 0 : 32 * i), std::string(i + 1, 'a')); };
#ifdef __TINE__
  tine::parallel_for(2, half);
#else
  half(0), half(1);
#endif
  for (int cell : cells) std::printf("%d ", cell);
  std::printf("%s %s;", results[0].c_str(), results[1].c_str());
}"""


def source_of(name, statements, rng, rest=""):
    forms = ['own[{0}] += Report(text + "{1}");', 'text = (text + "{1}").substr(text.size() / 2);',
             'try {{ own[{0}] ^= Report(text + std::to_string(own[{0}]) + "{1}"); }} catch (std::exception& e) {{ text = e.what(); }}']
    body = "\n".join(rng.choice(forms).format(rng.randrange(32), "x" * rng.randrange(1, 5)) for _ in range(statements))
    return f"{PRELUDE}[[gnu::noinline]] std::string {name}(int* own, std::string text) {{\n{body}\n{rest} return text; }}" + \
        MAIN.replace("SUBJECT", name)


def has_second_body(source, name, tmp_path):
    (tmp_path / "a.cc").write_text(source)
    code = subprocess.run([COMPILER, "-Os", "-g0", "-S", "-emit-llvm", "-o-", tmp_path / "a.cc"], check=True, text=True,
                          capture_output=True).stdout
    return "__tine_marked_places" in re.search(rf"^define [^\n]*@_Z\d+{name}.*?^}}", code, re.M | re.S)[0]


@pytest.mark.parametrize("name, statements", [("Vtb_pkg__03a__03adriver", 15), ("Long", 120)])
def test_it_computes_what_the_plain_build_does_and_its_stores_still_conflict(name, statements, tine, compile_program, tmp_path):
    source = source_of(name, statements, random.Random(name), rest="own[0] = 0;")
    assert not has_second_body(source, name, tmp_path)
    (tmp_path / "plain.cc").write_text(source.replace("#include <tine/tine.h>", ""))
    subprocess.run(["clang++-19", "-o", tmp_path / "plain", tmp_path / "plain.cc"], check=True)
    program = compile_program(source, "-Os")
    assert tine.run(program).stdout == subprocess.run(tmp_path / "plain", text=True, capture_output=True).stdout != ""
    assert tine.run(program, "--", "overlap").result["status"] == "conflict"


def test_a_short_function_and_one_with_a_hot_loop_keep_their_second_body(tmp_path):
    assert has_second_body(source_of("Short", 5, random.Random(1)), "Short", tmp_path)
    loop = "for (unsigned i = 0; i < text.size(); ++i) own[own[i] & 31] += i;"
    assert has_second_body(source_of("Long", 120, random.Random(1), rest=loop), "Long", tmp_path)


def test_gdb_shows_the_variables_of_a_long_function(tine, compile_program):
    source = source_of("Long", 120, random.Random(2), rest='std::string last = "the end"; Report(last); __builtin_trap();')
    run = tine.run(compile_program(source, "-Os")).result["run"]
    shown = tine("debug", run, "--task", "0.0", "--end", "--", "-batch", "-ex", "print last")
    assert '"the end"' in shown.stdout, shown
