"""Random designs in which most logic is idle most of the time, and is disturbed from outside in every way that a bench has."""

import random
from dataclasses import dataclass

WIDTHS = (1, 1, 3, 8, 13, 32, 40, 64, 97)
BITS = 128


@dataclass(frozen=True)
class Signal:
    name: str
    bits: int

    @property
    def declaration(self) -> str:
        return f"logic [{self.bits - 1}:0] {self.name}"


class Unit:
    """A module with two clocks, a reset, an enable and 128 bits each way."""

    def __init__(self, dice: random.Random, name: str, children: list["Unit"], timing: bool, scratch: bool) -> None:
        self.dice, self.name = dice, name
        self.lines: list[str] = []
        self.registers = [Signal(f"r{i}", dice.choice(WIDTHS)) for i in range(dice.randint(3, 6))]
        self.signals = [Signal("in", BITS), *self.registers]
        for number, child in enumerate(children):
            out, clocks = self.declare(BITS), dice.sample(["clk", "clk2"], 2)
            self.lines.append(f"{child.name} c{number}({', '.join(clocks)}, rst_n, en && {self.bit()}, {self.value()}, {out.name});")
            self.signals.append(out)
        parts = [self.add_wire, self.add_wire, self.add_case, self.add_latch, self.add_loop, self.add_memory, self.add_memory,
                 self.add_gated_clock, self.add_outside_call, self.add_real, self.add_assertions, *[self.add_delay] * timing]
        for add in dice.sample(parts, 6) + [self.add_scratch_array] * 2 * scratch:
            add()
        self.add_registers()
        self.lines.append(f"assign out = {' ^ '.join(f'{BITS}{chr(39)}({one.name})' for one in self.signals[1:])};")

    @property
    def text(self) -> str:
        ports = f"input clk, input clk2, input rst_n, input en, input [{BITS - 1}:0] in, output [{BITS - 1}:0] out"
        inlining = self.dice.choice(["/*verilator inline_module*/", "/*verilator no_inline_module*/"])
        registers = (f"{one.declaration};" for one in self.registers)
        return "\n".join([f"module {self.name}({ports});", inlining, *registers, *self.lines, "endmodule"])

    def declare(self, bits: int | None = None) -> Signal:
        signal = Signal(f"s{len(self.lines)}", bits or self.dice.choice(WIDTHS))
        self.lines.append(f"{signal.declaration};")
        return signal

    def bit(self) -> str:
        signal = self.dice.choice(self.signals)
        return f"{signal.name}[{self.dice.randrange(signal.bits)}]"

    def value(self, depth: int = 2) -> str:
        if depth == 0 or self.dice.random() < 0.2:
            return self.dice.choice(self.signals).name
        a, b = self.value(depth - 1), self.value(depth - 1)
        return self.dice.choice([f"({a} + {b})", f"({a} ^ {b})", f"({a} & ~{b})", f"({a} * {b})", f"({self.bit()} ? {a} : {b})",
                                 f"({a} << 5'({b}))", f"({a} >> 3)", f"({a} < {b})", f"(^{a})", f"({a} % ({b} | 1))", f"mix({a}, {b})"])

    def edge(self) -> str:
        return self.dice.choice(["posedge clk", "posedge clk", "negedge clk", "posedge clk2"])

    def add_registers(self) -> None:
        for some in (self.registers[::2], self.registers[1::2]):
            resets = " ".join(f"{one.name} <= {self.dice.getrandbits(20)};" for one in some)
            updates = " ".join(f"if ({self.dice.choice(['en', 'en', 'en && ' + self.bit()])}) {one.name} <= {self.value()};"
                               + self.dice.choice(["", "", f" else if ({self.bit()}) {one.name} <= {one.name} >> 1;"]) for one in some)
            self.lines.append(f"always @({self.edge()}{self.dice.choice(['', ' or negedge rst_n'])})"
                              f" if (!rst_n) begin {resets} end else begin {updates} end")

    def add_wire(self) -> None:
        wire = self.declare()
        self.lines.append(f"assign {wire.name} = {self.value(3)};")
        self.signals.append(wire)

    def add_case(self) -> None:
        a, b = self.declare(), self.declare()
        arms = " ".join(f"{i}: begin {a.name} = {self.value()}; if ({self.bit()}) {b.name} = {a.name} + {self.value(1)}; end"
                        for i in range(3))
        self.lines.append(f"always_comb begin {a.name} = 0; {b.name} = 1; case (2'({self.value(1)})) {arms} default: ; endcase end")
        self.signals += [a, b]

    def add_latch(self) -> None:
        latch = self.declare()
        clock = self.dice.choice(["!clk && ", "clk2 && ", ""])
        self.lines.append(f"always_latch if ({clock}{self.bit()}) {latch.name} = {self.value()};")
        self.signals.append(latch)

    def add_loop(self) -> None:
        total, source = self.declare(32), self.dice.choice(self.signals)
        self.lines.append(f"""logic [7:0] {total.name}_bins [{self.dice.choice([4, 100, 4096])}];
            always_comb begin
              {total.name} = 0;
              for (int i = 0; i < 4; i++) {total.name}_bins[i] = 0;
              for (int i = 0; i < 70; i++) if ({source.name}[i % {source.bits}]) begin
                {total.name}_bins[i % 4] += i;
                {total.name} += {total.name}_bins[i % 3];
              end
            end""")
        self.signals.append(total)

    def add_scratch_array(self) -> None:
        word, array, size = self.declare(self.dice.choice(WIDTHS[:-1])), f"a{len(self.lines)}", self.dice.choice([16, 32, 128])
        first, second, third = (f"{array}[{self.dice.choice([2, size.bit_length() - 1])}'({self.value(1)})]" for _ in range(3))
        self.lines.append(f"logic [{word.bits - 1}:0] {array} [{size}];")
        self.lines.append(self.dice.choice([
            f"always_comb begin {array} = '{{default: 0}}; if ({self.bit()}) {first} = {self.value()}; end",
            f"always @({self.edge()}) begin {first} = 0; {second} = {self.value()}; end",
            f"always @({self.edge()}) if (!rst_n) {array} <= '{{default: 1}}; else if (en) {first} <= {self.value()};"]))
        self.lines.append(f"assign {word.name} = {third} ^ {array}[1];")
        self.signals.append(word)

    def add_memory(self) -> None:
        word, memory = self.declare(), f"m{len(self.lines)}"
        self.lines.append(f"logic [{word.bits - 1}:0] {memory} [{self.dice.choice([4, 64, 4096])}];")
        self.lines.append(f"always @({self.edge()}) if (en && {self.bit()}) {memory}[2'({self.value(1)})] <= {self.value()};"
                          + self.dice.choice(["", f" else if (!rst_n) {memory}[1] <= 0;"]))
        read = f"{memory}[2'({self.value(1)})]"
        self.lines.append(self.dice.choice([f"assign {word.name} = {read};", f"always @({self.edge()}) {word.name} <= {read};"]))
        self.signals.append(word)

    def add_gated_clock(self) -> None:
        gate, count = self.declare(1), self.declare()
        self.lines.append(f"""always_latch if (!clk) {gate.name} = en && {self.bit()};
            wire {gate.name}_clk = clk & {gate.name};
            always @(posedge {gate.name}_clk) {count.name} <= {self.value()};""")
        self.signals.append(count)

    def add_outside_call(self) -> None:
        result = self.declare(32)
        call = self.dice.choice([f'$display("%m %x", {self.value(1)})', f"{result.name} <= $urandom", f"{result.name} <= 32'($time)",
                                 f"{result.name} <= ask_bench(32'({self.value(1)}))"])
        self.lines.append(f"always @({self.edge()}) if ({self.bit()} && {self.bit()} && {self.bit()}) {call};"
                          f" else if (en) {result.name} <= 0;")
        self.signals.append(result)

    def add_assertions(self) -> None:
        checks = " ".join(f'assert ({self.bit()} || {self.bit()}) else $display("%m {i}");' for i in range(2))
        self.lines.append(f"always @({self.edge()}) begin {checks} end")

    def add_real(self) -> None:
        result = self.declare(32)
        self.lines.append(f"always @({self.edge()}) if (en) {result.name} <= $rtoi($itor({self.bit()}) * 1.7);")
        self.signals.append(result)

    def add_delay(self) -> None:
        late = self.declare()
        self.lines.append(self.dice.choice([
            f"always @(posedge clk) if (en) {late.name} <= #{self.dice.randint(1, 3)} {self.value()};",
            f"initial forever begin @(posedge en); #{self.dice.randint(1, 40)} {late.name} = {self.value()}; end"]))
        self.signals.append(late)


# Each of these is written from outside in one way, and read by logic that would otherwise sleep.
DISTURBED = ("poked", "by_vpi", "by_export", "by_callback", "forced", "by_process", "bus.data", "rom[1]", "big[1]", "poked_big[1]")

TOP = """
interface bus_if; logic [31:0] data; endinterface
module tb(input clk, input clk2, input rst_n, input [15:0] enables, input [31:0] port, input [2:0] command, output [127:0] out);
  import "DPI-C" context function int call_back(int value);
  export "DPI-C" function set_by_export;
  export "DPI-C" function set_by_callback;
  logic [31:0] poked, by_export, by_callback, forced, by_process, answer;
  logic [31:0] by_vpi /*verilator public_flat_rw*/;
  logic [31:0] rom [4], big [4096], poked_big [4096];
  logic divided;
  logic [31:0] drawn;
  always @(negedge clk2) if (enables[14]) drawn <= $urandom;
  bus_if bus();
  function void set_by_export(int value); by_export = value; bus.data = value * 3; endfunction
  function void set_by_callback(int value); by_callback = value; endfunction
  always @(posedge clk) begin
    divided <= !divided;
    if (enables[15]) begin poked <= port; by_vpi <= port + 1; forced <= port + 2; poked_big[port[1:0]] <= port; end
    if (command == 1) answer <= call_back(port);
    if (command == 2) begin
      $readmemh(port[0] ? "one.hex" : "other.hex", rom);
      $readmemh(port[1] ? "one.hex" : "other.hex", big);
    end
  end
%s
endmodule
"""


def random_chip(seed: int, timing: bool) -> str:
    dice = random.Random(seed)
    scratch = seed % 4 >= 2
    leaves = [Unit(dice, f"leaf{i}", [], timing, scratch) for i in range(2)]
    units = [*leaves, Unit(dice, "branch", dice.choices(leaves, k=2), timing, scratch)]
    lines, outputs = [], ["drawn"]
    for i, unit in enumerate([*units, dice.choice(leaves)]):
        data = ", ".join(dice.sample([*DISTURBED, "port", "answer", "drawn", *(f"{one}[31:0]" for one in outputs[1:])], 4))
        clock = dice.choice(["clk2", "divided"])
        lines.append(f"wire [127:0] o{i}; {unit.name} u{i}(clk, {clock}, rst_n, enables[{i}], {{{data}}}, o{i});")
        outputs.append(f"o{i}")
    for i, name in enumerate(DISTURBED):
        lines.append(f"if (1) begin : g{i} logic [31:0] seen;"
                     f" always @(posedge clk2) seen <= mix(mix(mix({name}, 1), {name}), {name}); end")
        outputs.append(f"128'(g{i}.seen)")
    if timing:  # The newest Verilator cannot save a model that forces a signal.
        lines.append("always @(negedge clk) if (command == 3) force forced = 32'h1234; else if (command == 4) release forced;")
        lines.append("initial forever begin #97 by_process = port; @(posedge divided); by_process++; end")
    lines.append(f"assign out = {' ^ '.join(outputs)};")
    head = """import "DPI-C" function int ask_bench(int value);
        function automatic [31:0] mix([31:0] a, [31:0] b); mix = a * 31; if (b[0]) mix ^= b; else mix += b >> 2; endfunction"""
    return "\n".join([head, *(unit.text for unit in units), TOP % "\n".join(lines)])
