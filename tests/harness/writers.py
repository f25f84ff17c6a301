"""Random designs in which each assignment stores the number of its own line, in the cycle of that number.

So the values that a signal ever takes are the lines that really assign to it.
"""

import random
from dataclasses import dataclass, field

BENCH = """
#include "Vtb.h"
int main() {
  VerilatedContext context;
  Vtb top(&context);
  for (; context.time() < 1000; context.timeInc(1)) {
    top.clk = context.time() % 2;
    top.cycle = context.time() / 2;
    top.eval();
  }
}
"""

HEAD = """`define SET(target, value) target = value
package one; int v_shared, v_imported; endpackage
package two; int v_shared; typedef struct {int v_a; int v_b;} pair_t; endpackage
interface bus; int v_data, v_more; modport out(output v_data, output v_more); endinterface"""
NOW = "always @(posedge clk) if (cycle == LINE)"
STORES = ["{} = LINE;", "`SET({}, LINE);", "give(LINE, {});", "{{spare, {}}} = 64'dLINE;", "{}[15:0] = LINE;"]


@dataclass
class Module:
    name: str
    inner: list[str] = field(default_factory=list)  # Its own variables and those below it, by their names from there.


class WrittenDesign:
    """The last name of each signal that is worth asking about starts with "v_". `connections` are the lines of outputs' pins."""

    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.lines = HEAD.splitlines()
        self.connections: set[int] = set()
        leaves = [self.add_module(f"leaf{i}", []) for i in range(2)]
        self.add_module("unused", leaves)
        self.add_top([self.add_module("middle", leaves), *leaves])
        self.text = "\n".join(self.lines) + "\n"

    def add(self, *lines: str) -> None:
        for line in lines:
            self.lines.append(line.replace("LINE", str(len(self.lines) + 1)))

    def add_store(self, target: str) -> None:
        self.add(f"{NOW} {self.dice.choice(STORES).format(target)}")

    def add_stores(self, count: int, targets: list[str]) -> None:
        for target in self.dice.choices(targets, k=count):
            shape = self.dice.choice(["plain", "plain", "if", "case", "loop", "ifdef"])
            before, between, after = {
                "plain": ("", "", ""), "if": ("if (P == 1) begin", "end else begin", "end"),
                "case": ("case (P) 0: begin", "end default: begin", "end endcase"),
                "loop": (f"for (genvar i = 0; i < P; i++) begin : loop{len(self.lines)}", "", "end"),
                "ifdef": ("`ifdef SET", "`else", "`endif")}[shape]
            self.add(before)
            self.add_store(target)
            if between:
                self.add(between)
                self.add_store(self.dice.choice(targets))
            self.add(after)

    def add_declarations(self) -> list[str]:
        self.add("import one::*; int spare, v_own, v_shared; two::pair_t pair;",
                 "task automatic give(input int v_imported, output int result); result = v_imported; endtask")
        return ["v_own", "v_shared", "pair.v_a", "pair.v_b"]

    def add_instance(self, module: Module, name: str, port: str) -> list[str]:
        """Of two modules' outputs, only one is in the design."""
        taken, other = self.dice.sample([f"{module.name} #({self.dice.randrange(3)})", "leaf0 #(1)"], 2)
        self.add(f"int v_of_{name};", f"if (P < 9) begin : {name}")
        for kind, end in (taken, f"end else begin : not_{name}"), (other, "end"):
            self.connections.add(len(self.lines) + 1)
            self.add(f"{kind} u(.clk, .cycle, .port({port}), .v_out(v_of_{name}));", end)
        return [f"{name}.u.{each}" for each in (module.inner if taken.startswith(module.name) else ["v_own"])]

    def add_module(self, name: str, below: list[Module]) -> Module:
        self.add(f"module {name} #(int P = 0) (input clk, input int cycle, bus.out port, output int v_out);")
        module = Module(name, self.add_declarations())
        for i, inner in enumerate(below):
            module.inner += self.add_instance(inner, f"g{i}", "port")
        far = ["port.v_data", "port.v_more", "v_imported", "one::v_shared", "two::v_shared", "tb.v_own"]
        self.add_stores(8, [*module.inner, *far, "v_out", "v_out"])
        self.add("endmodule")
        return module

    def add_top(self, below: list[Module]) -> None:
        self.add("module tb(input clk, input int cycle); localparam int P = 1;", "bus single(); bus several[1:0]();")
        targets = self.add_declarations()
        ports = ["single", "several[0]", "several[1]"]
        for i, inner in enumerate([*below, self.dice.choice(below)]):
            targets += self.add_instance(inner, f"g{i}", self.dice.choice(ports))
        self.add_stores(12, targets + [f"{port}.v_more" for port in ports])
        for _ in range(14):
            self.add_store("v_shared")
        self.add("endmodule")
