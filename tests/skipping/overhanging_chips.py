"""Random designs whose part-selects hang over their vectors' ends, and that copy unpacked structs."""

import random

EDGES = ("posedge clk", "negedge clk")


def costly(value: str) -> str:
    """Only logic that is worth it is let sleep."""
    return "(" + " ^ ".join(f"(({value} + {i}) * ({value} >> {i % 7}) * {2 * i + 3})" for i in range(24)) + ")"


def overhanging_chip(seed: int, writes: bool, structs: bool) -> str:
    """Each vector has small signals after it, which change at other times. `cushion` keeps selects off the module's pointers."""
    dice = random.Random(seed)
    declarations, logic, outputs = [], [], []
    for i in range(8):
        bits, width = dice.choice([96, 128, 160, 256]), dice.choice([8, 17, 32, 64])
        declarations.append(f"logic [{bits - 1}:0] v{i}; logic [31:0] a{i}, b{i}, c{i}; logic [{width - 1}:0] r{i}; logic [7:0] at{i};")
        enable = [f"always @({dice.choice(EDGES)}) if (enables[{dice.randrange(16)}])" for _ in range(5)]
        statements = [
            f"{enable[0]} v{i} = {{{bits // 32}{{port * {2 * i + 3}}}}};",
            *(f"{on} {name}{i} = {name}{i} * 5 + port;" for on, name in zip(enable[1:], "abc")),
            f"{enable[4]} at{i} <= port[{i}] ? 8'({bits - 1} - port[12:8]) : 8'(port[12:8]);",
            f"always @({dice.choice(EDGES)}) r{i} <= v{i}[at{i} +: {width}] ^ {width}'({costly(f'at{i}')});"]
        if writes and i % 3 == 0:
            statements.append(f"always @(posedge clk) if (command == {1 + i // 3}) v{i}[at{i} +: 72] = {{3{{port[23:0]}}}};")
        logic += dice.sample(statements, len(statements))
        logic.append(f"logic [31:0] s{i}; always @({dice.choice(EDGES)}) s{i} <= {costly(f'(a{i} ^ b{i} ^ c{i})')} ^ 32'(r{i});")
        outputs += [f"s{i}", f"32'(r{i})", f"32'(^v{i})", f"a{i}", f"b{i}", f"c{i}"]
    if structs:
        logic.append("""entry_t ways [8];
            always @(posedge clk) begin
              automatic entry_t next [8];
              for (int i = 0; i < 8; i++) begin next[i].valid = 0; next[i].address = 0; end
              next[at0[2:0]].valid = 1;
              next[at0[2:0]].address = a0;
              ways <= next;
            end""")
        outputs.append("(ways[at1[2:0]].valid ? 32'(ways[at1[2:0]].address) : 32'd1)")
    return "\n".join([
        *[f"typedef struct {{ logic valid; logic [{dice.choice([31, 63])}:0] address; }} entry_t;"] * structs,
        "module tb(input clk, input [15:0] enables, input [31:0] port, input [2:0] command, output logic [31:0] out);",
        *declarations, "logic [63:0] cushion [64]; always @(posedge clk) if (command == 7) cushion[port[5:0]] <= 64'(port);", *logic,
        f"assign out = {' + '.join(outputs)} + cushion[port[5:0]][31:0];", "endmodule"])
