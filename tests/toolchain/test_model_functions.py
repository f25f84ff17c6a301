"""Functions like those that Verilator generates compute what they do unoptimised, though tine-c++ moves their loads and stores.

TINE_MODEL_FUNCTION_SEEDS=FIRST:END tries other random programs.
"""

import os
import random
import subprocess

import pytest

from harness.build import COMPILER

SEEDS = range(*map(int, os.environ.get("TINE_MODEL_FUNCTION_SEEDS", "0:2").split(":")))
SIGNALS, LOCALS, FUNCTIONS = 96, 12, 24
TYPES = ("unsigned char", "unsigned short", "unsigned", "unsigned long")

PRELUDE = """
#include <cstdio>
using Word = unsigned long;
class Vtb {
 public:
  %s
  unsigned char ram[8];
  unsigned char* port;
};
Word seen = 1;
[[gnu::noinline]] void Call(Vtb* module, Word at) {
  auto* bytes = reinterpret_cast<unsigned char*>(module);
  for (unsigned char* byte = bytes; byte != module->ram + 8; ++byte) seen = seen * 31 + *byte;
  for (Word i = at %% 3; i < __builtin_offsetof(Vtb, ram); i += 3) bytes[i] ^= seen >> i %% 50;
  if (at %% 16 == 1) throw 1;
}
""" % " ".join(f"{TYPES[number % 4]} s{number};" for number in range(SIGNALS))

MAIN = """
int main() {
  static Vtb module;
  void (*const functions[])(Vtb*) = {%s};
  for (auto* function : functions) {
    for (Word turn = 0; turn < 300; ++turn) {
      module.port = reinterpret_cast<unsigned char*>(&module) + seen / 7 %% __builtin_offsetof(Vtb, ram);
      try { function(&module); } catch (int) { ++seen; }
      Call(&module, 16 * turn);
    }
    std::printf("%%lx\\n", seen);
  }
}"""


class RandomFunction:
    def __init__(self, chance):
        self._chance = chance

    def signal(self):
        usual = f"m->s{self._chance.randrange(SIGNALS)}"
        others = [f"m->ram[{self.local()} & 7]", f"m->ram[{self._chance.randrange(8)}]", "*m->port"]
        return self._chance.choices([usual, *others], [40, 2, 4, 1])[0]

    def local(self):
        return f"v{self._chance.randrange(LOCALS)}"

    def value(self, depth=2):
        if depth == 0 or self._chance.random() < 0.2:
            return self.local() if self._chance.random() < 0.3 else f"Word({self.signal()})"
        form = self._chance.choice(["({} + {})", "({} ^ {} >> 3)", "({} * 5 - {})", "({} & 4 ? {} : {})", "(({} > 99) + {})"])
        return form.format(*(self.value(depth - 1) for _ in range(3)))

    def statements(self, count, depth):
        return "\n".join(self.statement(depth) for _ in range(count))

    def statement(self, depth):
        def inner():
            return "{" + self.statements(self._chance.randint(1, 4), depth - 1) + "}"

        forms = {
            lambda: f"{self.signal()} = {self.value()};": 30,
            lambda: f"{self.signal()} = {self.local()};": 20,
            lambda: f"{self.local()} = {self.value()};": 15,
            lambda: f"{self.local()} = {self.signal()};": 10,
            lambda: f"if ({self.value()} % 16 == 3) return;": 1,
            lambda: f"Call(m, {self.value()});": 1,
        }
        if depth > 0:
            forms |= {
                lambda: f"if ({self.value()} & 2) {inner()}": 5,
                lambda: f"if ({self.value()} & 2) {inner()} else {inner()}": 5,
                lambda: f"for (Word n = {self.value()} % 5; n > 0; --n) {inner()}": 2,
                lambda: f"switch ({self.value()} % 8) {{ case 0: case 5: {inner()} case 1: {inner()} case 2: case 3: break; }}": 2,
                lambda: f"try {{ Call(m, {self.value()}); {inner()} }} catch (int) {inner()}": 1,
            }
        return self._chance.choices(list(forms), list(forms.values()))[0]()

    def text(self, name):
        variables = ", ".join(f"v{number} = m->s{self._chance.randrange(SIGNALS)}" for number in range(LOCALS))
        return f"[[gnu::noinline]] void {name}(Vtb* m) {{\nWord {variables};\n{self.statements(50, 2)}\n}}\n"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_model_agrees_with_its_unoptimised_build(seed, tine, compile_program):
    names = [f"Vtb___nba_sequent__TOP__{number}" for number in range(FUNCTIONS)]
    source = PRELUDE + "".join(map(RandomFunction(random.Random(seed)).text, names)) + MAIN % ", ".join(names)
    plain, optimised = (tine.run(compile_program(source, level)) for level in ("-O0", ("-O2", "-Os")[seed % 2]))
    assert plain.code == 0 and len(set(plain.stdout.split())) == FUNCTIONS, plain
    assert (optimised.code, optimised.stdout) == (0, plain.stdout), optimised


def assembly_of(name, body):
    source = f"class Vtb {{ public: unsigned old[200], next[200]; }};\nvoid {name}(Vtb* m) {{ {body} }}"
    command = [COMPILER, "-O2", "-g0", "-fno-slp-vectorize", "-S", "-o-", "-xc++", "-"]
    return subprocess.run(command, input=source, capture_output=True, text=True, check=True).stdout


def test_a_models_signals_are_not_copied_to_the_stack():
    body = "".join(f"unsigned v{i} = m->old[{i}];" for i in range(40))
    body += "".join(f"if (m->old[{100 + i}]) m->next[{100 + i}] += v{i}; m->next[{i}] = 3 * v{i};" for i in range(40))
    assert "(%rsp)" in assembly_of("Other", body)
    assert "(%rsp)" not in assembly_of("Vtb___nba_sequent__TOP__0", body)


LIKE_NAME = """
#include <cstdio>
class Node { public: int value; };
[[gnu::noinline]] int Node___eval(Node* node) { return node == nullptr ? -1 : node->value; }
int main() {
  Node* volatile none = nullptr;
  std::printf("%d\\n", Node___eval(none));
}"""


@pytest.mark.parametrize("name", ["Node___eval", "Node___nba_sequent__TOP__0"])
def test_a_users_function_with_a_like_name_may_be_given_a_null(tine, compile_program, name):
    outcome = tine.run(compile_program(LIKE_NAME.replace("Node___eval", name)))
    assert (outcome.code, outcome.stdout) == (0, "-1\n"), outcome
