"""Seeded designs, each with a bug in one of its saved builds. The generator knows the build, the line, and what the bug
drives. TINE_WHY_DESIGNS sets how many there are."""

import os
import random

import pytest

from harness.browser import Browser, start_dashboard
from harness.listed import write_list
from harness.saved_builds import why
from harness.verilated import verilate_text

RUN_COUNT = 8


class Design:
    """Signals with names in no order, each made from a few earlier ones: by a wire, a block, an instance or a register."""

    def __init__(self, seed):
        draw = random.Random(seed)
        self.names = [f"s{number}" for number in draw.sample(range(100, 1000), 14)]
        self.sources = {name: draw.sample(["noise", *self.names[:i]][-4:], min(i + 1, 2)) for i, name in enumerate(self.names)}
        self.kinds = {name: draw.choice(["wire", "wire", "if", "case", "instance", "register"]) for name in self.names}
        self.bug = draw.choice(self.names[:6])
        self.cycle = draw.randrange(5, 300)

    def driven_at_once(self):
        """With the signals that drive each of them."""
        drivers = {self.bug: set()}
        for name in self.names:
            if self.kinds[name] != "register" and (near := [each for each in self.sources[name] if each in drivers]):
                drivers[name] = set(near).union(*(drivers[each] for each in near))
        return drivers

    def statement(self, name, has_bug):
        first, last = self.sources[name][0], self.sources[name][-1]
        extra = f" + (cycle == {self.cycle} ? 32'h9e3779b9 : 0)" if has_bug and name == self.bug else ""
        return {
            "wire": f"assign {name} = 3 * {first} + {last}{extra};",
            "if": f"always_comb begin : of_{name} if (^{first}) {name} = {last}{extra}; else {name} = 5 * {last}{extra}; end",
            "case": f"always_comb case ({first}[1:0]) 0: {name} = {last}{extra}; default: {name} = ~{last}{extra}; endcase",
            "instance": f"mix to_{name}(.a({first}), .b({last}{extra}), .sum({name}));",
            "register": f"always_ff @(posedge clk) {name} <= {first} + 7 * {last}{extra};",
        }[self.kinds[name]]

    def module(self, name, has_bug):
        body = [self.statement(each, has_bug) for each in sorted(self.names)]
        digest = " + ".join(f"{2 * i + 1} * {each}" for i, each in enumerate(self.names))
        ports = "input clk, input int cycle, input int noise, output int digest"
        return [f"module {name}({ports});", f"int {', '.join(self.names)};", *body, f"assign digest = {digest};", "endmodule"]

    def text(self, has_bug, edits):
        """Each edit moves every line, and changes no signal."""
        return "\n".join([
            *["// A comment."] * edits,
            *self.module("dut", has_bug),
            *self.module("model", False),
            "module mix(input int a, input int b, output int sum); assign sum = 9 * a + b; endmodule",
            "module tb; bit clk; int cycle, noise, got, wanted;",
            "dut dut(clk, cycle, noise, got); model model(clk, cycle, noise, wanted);",
            "always #5 clk = ~clk;",
            "always @(posedge clk) begin cycle <= cycle + 1; noise <= $urandom; if (cycle == 400) $finish; end",
            'always @(negedge clk) if (got != wanted) $fatal(1, "mismatch");',
            "endmodule\n",
        ])


@pytest.mark.parametrize("seed", range(int(os.environ.get("TINE_WHY_DESIGNS", 2))))
def test_why_names_the_build_and_the_signal_and_puts_drivers_first(tine, tmp_path, seed):
    design = Design(seed)
    bad = random.Random(seed).randrange(1, RUN_COUNT)
    tests = write_list(tmp_path, {"random": {"seeds": 2}}, args=["+verilator+seed+{seed}"], max_time=10_000)
    texts = [design.text(i >= bad, int(i > bad)) for i in range(RUN_COUNT)]
    flag = "--trace" if seed % 2 else "--public-flat-rw"
    runs = [tine.run("--tests", tests, "--name", "job", verilate_text({"tb.sv": text}, flag)).result["run"] for text in texts]

    answer = why(tine, runs[-1], "random-2")
    assert (answer["cause"], answer["last_good"], answer["first_bad"]) == ("program", runs[bad - 1], runs[bad]), answer
    assert answer["time"] == 10 * design.cycle + (5 if design.kinds[design.bug] == "register" else -5), answer
    signals = {each["name"]: each for each in answer["signals"]}
    order = [name.removeprefix("tb.dut.") for name in signals if name.removeprefix("tb.dut.") in design.names]
    drivers = design.driven_at_once()
    first = f"to_{design.bug}.b" if design.kinds[design.bug] == "instance" else design.bug
    assert next(iter(signals)) == f"tb.dut.{first}", answer
    assert all(name in drivers and not drivers[name] & set(order[i:]) for i, name in enumerate(order)), (drivers, order)
    assert list(signals)[-1] == "tb.got"
    line = texts[bad].splitlines().index(design.statement(design.bug, True)) + 1
    assert f"tb.sv:{line}" in signals[f"tb.dut.{design.bug}"]["lines"].split(", "), answer
    if seed == 0:
        with Browser(tmp_path / "browser") as browser:
            browser.open(f"{start_dashboard(tine)[1]}#test/{runs[-1]}/0.1")
            browser.await_text("#why", "drivers first")
            assert browser.texts("#why td:first-child") == list(signals)[:5]
