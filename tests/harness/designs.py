"""Random SystemVerilog designs, whose shapes are written in every way that could mislead a debugger."""

import math
import random
from dataclasses import dataclass, field

LAST_TIME = 195

# It takes the time at which one input is disturbed. Built with -DNATIVE, it writes native.vcd.
BENCH = """
#include <cstdlib>
#include "Vtb.h"
#ifdef NATIVE
#include "verilated_vcd_c.h"
#endif
int main(int, char** argv) {
  VerilatedContext context;
  context.traceEverOn(true);
  Vtb top(&context);
#ifdef NATIVE
  VerilatedVcdC wave;
  top.trace(&wave, 99);
  wave.open("native.vcd");
#endif
  for (; context.time() <= LAST_TIME; context.timeInc(5)) {
    top.clk = context.time() % 2;
    top.__SYM__interrupt = context.time() == std::atoi(argv[1]);
    top.eval();
#ifdef NATIVE
    wave.dump(context.time());
#endif
  }
}
""".replace("LAST_TIME", str(LAST_TIME))

AWKWARD_NAMES = ["abort", "register", "delete", "a__b", "odd$name", "last_", "stdin", "x__Vy", "TOP_level", "q__0"]


@dataclass
class Dimension:
    text: str
    left: int
    right: int

    @property
    def indices(self) -> range:
        return range(min(self.left, self.right), max(self.left, self.right) + 1)


@dataclass
class PackedType:
    text: str
    dimensions: list[Dimension]

    @property
    def bits(self) -> int:
        return math.prod(len(each.indices) for each in self.dimensions)


@dataclass
class Scope:
    """The items of a module or a block, and the words of its registers by their names from there."""

    lines: list[str] = field(default_factory=list)
    words: dict[str, PackedType] = field(default_factory=dict)

    def adopt(self, path: str, inner: "Scope") -> None:
        self.words |= {f"{path}.{name}": kind for name, kind in inner.words.items()}

    @property
    def text(self) -> str:
        return "\n".join(self.lines)


def plain(bits: int) -> list[Dimension]:
    return [Dimension("", bits - 1, 0)]


class Design:
    """`places` are words and bits of registers that an output depends on. With NATIVE, the wire tb.placeN copies the Nth."""

    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.head = ["/*verilator lint_off ENUMVALUE*/"]
        self.names = 0
        self.awkward = self.dice.sample(AWKWARD_NAMES, 3)
        top = self.scope(4)
        for add in self.dice.sample([self.add_instances, self.add_instance_array, self.add_loop, self.add_interfaces, self.add_struct], 3):
            add(top)
        self.forced = [self.add_forced(top) for _ in range(2)]
        self.places = [word + self.selection(top.words[word]) for word in self.dice.choices(sorted(top.words), k=30)]
        self.text = "\n".join([
            *self.head, "module tb(input logic clk, input logic interrupt, output logic digest);", "logic [127:0] noise = 1;",
            "always @(posedge clk) noise <= {noise[62:0], noise[127:63]} * 128'h2360ed051fc65da44385df649fccf645 + 1 + interrupt;",
            top.text, "always @(negedge clk) digest <= ^{" + ", ".join(top.words) + "};", "`ifdef NATIVE",
            *(f"wire [$bits({place})-1:0] place{i} = {place};" for i, place in enumerate(self.places)), "`endif", "endmodule\n"])

    def name(self, start: str) -> str:
        self.names += 1
        return f"{start}{self.names}"

    def signal_name(self) -> str:
        return self.awkward.pop() if self.awkward and self.dice.random() < 0.3 else self.name("v")

    def dimension(self, scope: Scope, count: int, lowest: int = -9) -> Dimension:
        low = self.dice.choice([0, 0, 1, self.dice.randint(lowest, 40)])
        left, right = self.dice.sample([low, low + count - 1], 2)
        name = self.name("N")
        self.head.append(f"`define {name} {left}:{right}")
        scope.lines.append(f"localparam int {name} = {-left};")
        return Dimension(self.dice.choice([f"[`{name}]", f"[-{name}:{right}]", f"[{left}:{right + left}+{name}]", f"[{left}:{right}]"]),
                         left, right)

    def packed_type(self, scope: Scope, depth: int = 0) -> PackedType:
        kind = self.dice.choice(["vector", "vector", "integer", "enum", *["array", "array", "struct", "union"] * (depth < 2)])
        name = self.name("t")
        if kind == "vector":
            dimensions = [self.dimension(scope, self.dice.choice([1, 2, 3, 8, 9, 17] if depth else [1, 5, 16, 32, 33, 64, 65, 100]))]
            text = self.dice.choice(["logic", "bit", "logic signed"]) + dimensions[0].text
        elif kind == "integer":
            text, bits = self.dice.choice([("byte", 8), ("shortint", 16), ("int", 32), ("integer", 32), ("longint", 64)])
            dimensions = plain(bits)
        elif kind == "enum":
            dimensions = [self.dimension(scope, 3)]
            text = f"enum logic {dimensions[0].text} {{{name}_A, {name}_B}}"
        elif kind == "array":
            inner, outer = self.packed_type(scope, depth + 1), self.dimension(scope, self.dice.randint(1, 3))
            text, dimensions = inner.text + outer.text, [outer, *inner.dimensions]
        else:
            first = self.packed_type(scope, depth + 1)
            second = self.packed_type(scope, depth + 1) if kind == "struct" else first
            text = f"{kind} packed {{{first.text} a; {second.text} b;}}"
            dimensions = plain(first.bits + second.bits * (kind == "struct"))
        scope.lines.append(f"typedef {text} {name};")
        return PackedType(name, dimensions)

    def selection(self, kind: PackedType) -> str:
        chosen = kind.dimensions[:self.dice.randint(0, len(kind.dimensions))]
        indices = [str(self.dice.choice(each.indices)) for each in chosen]
        if chosen and self.dice.random() < 0.5:
            ends = sorted(self.dice.choices(chosen[-1].indices, k=2), reverse=chosen[-1].left > chosen[-1].right)
            indices[-1] = f"{ends[0]}:{ends[1]}"
        return "".join(f"[{index}]" for index in indices)

    def declare(self, scope: Scope, type_text: str, name: str, dimensions: int) -> list[str]:
        """Returns its words."""
        words, text = [name], ""
        for _ in range(dimensions):
            dimension = self.dimension(scope, self.dice.randint(1, 4 - dimensions))
            words, text = [f"{word}[{index}]" for word in words for index in dimension.indices], text + dimension.text
        scope.lines.append(f"{type_text} {name} {text};")
        return words

    def drive(self, scope: Scope, word: str, kind: PackedType) -> None:
        enable, shift = self.dice.randrange(128), self.dice.randrange(64)
        scope.lines.append(f"always @(posedge clk) if (noise[{enable}]) {word} <= ({{8{{noise}}}} >> {shift});")
        scope.words[word] = kind

    def scope(self, registers: int) -> Scope:
        scope = Scope()
        for _ in range(registers):
            kind = self.packed_type(scope)
            for word in self.declare(scope, kind.text, self.signal_name(), self.dice.choice([0, 0, 1, 2])):
                self.drive(scope, word, kind)
            scope.lines.append(f"wire [{kind.bits}:1] {self.name('w')} = {self.dice.choice(['', '~'])}{word};")
        return scope

    def add_instances(self, top: Scope) -> None:
        """Of one module, whose memory and output have other shapes in each."""
        module, inner = self.name("unit"), self.scope(1)
        self.head.append(f"""module {module} #(type T = logic, int L = 0, int R = 0) (input clk, input [127:0] noise, output T out);
            {self.dice.choice(["", "/*verilator no_inline_module*/"])}
            T memory [L:R];
            always @(posedge clk) begin memory[L] <= noise; memory[R] <= memory[L]; out <= memory[R]; end
            {inner.text}\nendmodule""")
        kinds, low = [self.packed_type(top) for _ in range(2)], self.dice.randint(-2, 2)
        for i in range(3):
            name, kind, (left, right) = self.signal_name(), kinds[i % 2], self.dice.sample([low, low + 1], 2)
            wire = self.name("w")
            top.lines.append(f"wire {self.dimension(top, kind.bits).text} {wire};")
            top.lines.append(f"{module} #({kind.text}, {left}, {right}) {name}(clk, noise >> {i}, {wire});")
            top.adopt(name, inner)
            top.words |= {f"{name}.memory[{index}]": kind for index in (left, right)}

    def add_instance_array(self, top: Scope) -> None:
        module, name, inner, dimension = self.name("unit"), self.name("u"), self.scope(2), self.dimension(top, 2, lowest=0)
        self.head.append(f"module {module}(input clk, input [127:0] noise);\n{inner.text}\nendmodule")
        top.lines.append(f"{module} {name} {dimension.text} (clk, {{noise, ~noise}});")
        for index in dimension.indices:
            top.adopt(f"{name}[{index}]", inner)

    def add_loop(self, top: Scope) -> None:
        name, inner, low = self.name("g"), self.scope(1), self.dice.randint(-2, 2)
        top.lines.append(f"""for (genvar j = {low}; j < {low + 2}; j++) begin : {name}
            wire [127:0] noise = tb.noise >> j + 2;
            logic [2*j+1:-j] own;
            always @(posedge clk) own <= noise;
            {inner.text}\nend""")
        for j in (low, low + 1):
            top.adopt(f"{name}[{j}]", inner)
            top.words[f"{name}[{j}].own"] = PackedType("", [Dimension("", 2 * j + 1, -j)])

    def add_interfaces(self, top: Scope) -> None:
        interface, inner = self.name("bus"), self.scope(1)
        self.head.append(f"""interface {interface} #(int L = 0, int R = 0) (input clk, input [127:0] noise);
            logic [L:R] data;
            {inner.text}\nendinterface
            module {interface}_driver({interface} port); always @(posedge port.clk) port.data <= port.noise; endmodule""")
        for i in range(2):
            name, dimension = self.name("b"), self.dimension(top, 6)
            top.lines.append(f"{interface} #({dimension.left}, {dimension.right}) {name}(clk, noise >> {i});")
            top.lines.append(f"{interface}_driver {name}_driver({name});")
            top.adopt(name, inner)
            top.words[f"{name}.data"] = PackedType("", [dimension])

    def add_struct(self, top: Scope) -> None:
        package, inner = self.name("package"), Scope()
        # Verilator 5.006 cannot compile a wide member, or one that is named like a C++ word.
        kinds = {self.name("m"): self.packed_type(inner, depth=2) for _ in range(2)}
        members = " ".join(f"{kind.text} {name};" for name, kind in kinds.items())
        self.head.append(f"package {package};\n{inner.text}\ntypedef struct {{{members}}} entry_t;\nendpackage")
        top.lines.append(f"import {package}::*;")
        for word in self.declare(top, "entry_t", self.name("s"), self.dice.randint(0, 1)):
            for name, kind in kinds.items():
                top.lines.append(f"always @(posedge clk) {word}.{name} = (noise >> {self.dice.randrange(64)});")
                top.words[f"{word}.{name}"] = kind

    def add_forced(self, top: Scope) -> str:
        name, dimension = self.name("f"), self.dimension(top, self.dice.choice([1, 7, 32, 60, 70]))
        top.lines.append(f"""logic {dimension.text} {name};
            always @(posedge clk) {name} <= noise >> 7;
            always @(negedge clk) if (noise[41:40] == 0) force {name} = {self.dice.getrandbits(31)}; else if (noise[42]) release {name};""")
        top.words[name] = PackedType("", [dimension])
        return name
