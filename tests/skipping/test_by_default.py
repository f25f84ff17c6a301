"""With no option, a large model skips while that pays, and is otherwise the ordinary build."""

import random
import re
import struct
from pathlib import Path

import pytest
from skipping_builds import VERILATORS, Model, call

from harness.build import COMPILER, shared_folder
from harness.debugger import assert_in_order, gdb

BENCH = Path(__file__).with_name("lanes.cpp")


def lanes(stages):
    """Sixteen pipelines, each with an enable of its own, and now and then a call that has temporary strings."""
    dice = random.Random(stages)
    steps = "".join(f"""logic [31:0] r{i}; always @(posedge clk) if (en)
        r{i} <= {f"r{i - 1}" if i else "data"} {dice.choice("+-^")} (r{i} {dice.choice(["<<", ">>", "*"])} {dice.randint(1, 9)});
        """ for i in range(stages))
    return f"""module lane(input clk, en, input [31:0] data, output logic [31:0] out); /*verilator no_inline_module*/ {steps}
        always_comb begin out = r{stages - 1}; for (int i = 0; i < 70; i++) if (r0[i % 32]) out = out * 3 + r1; end endmodule
      module tb(input clk, asks, input [15:0] enables, input [31:0] data, output logic [31:0] total);
        import "DPI-C" function int ask_bench(string text);
        logic [31:0] outs [16], held, answer;
        always @(posedge clk) if (enables != 0) held <= data;
        for (genvar i = 0; i < 16; i++) lane one(clk, enables[i], held + i, outs[i]);
        always @(posedge clk) if (asks) answer <= ask_bench({{$sformatf("%b", total), $sformatf("%b", held)}});
        always_comb begin total = answer; foreach (outs[i]) total += outs[i]; end
      endmodule"""


@pytest.fixture(params=VERILATORS)
def both(request):
    """As it is built with no option, and with -fno-tine-skip."""
    with shared_folder("lanes", request.param, lanes(64), BENCH.read_text()) as folder:
        if not (folder / "ordinary").exists():
            model = Model(request.param, folder, lanes(64))
            model.compile(BENCH, "bench.o")
            for name, flags in (("default", []), ("ordinary", ["-fno-tine-skip"])):
                model.link(name, model.compile("model.cpp", f"{name}.o", "-O1", *flags), "bench.o")
    return folder / "default", folder / "ordinary"


def shares_skipping(tine, both, *arguments):
    """The percentage of each phase. The text must be the ordinary build's, and the ticks no more."""
    default, ordinary = (tine.run(program, "--", *arguments) for program in both)
    assert (default.code, default.stdout) == (0, ordinary.stdout), (arguments, default)
    own, others = ([tuple(map(int, pair)) for pair in re.findall(r"^phase (\d+) (\d+)$", one.stderr, re.MULTILINE)]
                   for one in (default, ordinary))
    assert len(own) == len(arguments) - 1 and not any(share for share, _ in others)
    assert all(ticks <= most for (_, ticks), (_, most) in zip(own, others)), (arguments, own, others)
    return [share for share, _ in own], default.stdout


def test_it_follows_the_activity(tine, both):
    shares, _ = shares_skipping(tine, both, 1, "idle:400", "idle:5000", "busy:10000", "busy:20000", "idle:80000", "idle:5000")
    assert shares[0] == 0 and shares[1] > 90 and shares[3] < 5 and shares[5] == 100, shares


@pytest.mark.parametrize("seed", range(3))
def test_any_phases_give_the_ordinary_text(tine, both, seed):
    dice = random.Random(seed)
    phases = [f"{dice.choice(['idle', 'busy', 'asks', 'nests', 'throws'])}:{dice.randint(1, 4000)}" for _ in range(12)]
    shares_skipping(tine, both, seed, *phases)


@pytest.mark.parametrize("phase", ["nests", "throws"])
def test_a_call_may_evaluate_another_model_or_throw_and_leaks_nothing(tine, both, phase):
    shares, text = shares_skipping(tine, both, 1, "idle:2000", f"{phase}:2000", f"{phase}:5000")
    assert shares[2] > 50 and text.endswith(", 0 more blocks\n") and ("caught" in text) == (phase == "throws"), (shares, text)


@pytest.mark.parametrize("clearing", ["marks = '{default: 0};", "marks[last] = 0; last = place;"])
def test_an_array_that_is_cleared_and_set_again_lets_its_readers_sleep(tine, tmp_path, clearing):
    terms = " + ".join(f"(marks[{i}] + place) * (marks[{127 - i}] ^ {i})" for i in range(128))
    model = Model("verilator", tmp_path, f"""
      module tb(input clk, asks, input [15:0] enables, input [31:0] data, output logic [31:0] total);
        import "DPI-C" function int ask_bench(string text);
        wire [6:0] place = enables[6:0] ^ enables[15:9];
        logic [6:0] last;
        logic [7:0] marks [128];
        always @(posedge clk) begin {clearing} marks[place] = 1; total <= {terms}; end
      endmodule""", "--unroll-count", "128")
    bench = model.compile(BENCH, "bench.o")
    both = [model.link(flag[1:], model.compile("model.cpp", "model.o", "-O1", flag), bench)
            for flag in ("-ftine-skip", "-fno-tine-skip")]
    shares, _ = shares_skipping(tine, both, 1, "idle:2000", "idle:5000")
    assert shares[1] > 90, shares


def test_at_a_time_one_up_in_gdb_reaches_the_bench(tine, both):
    run = tine.run(both[0], "--", 1, "idle:2000").result["run"]
    look = ["print (bool) __tine_skip_is_on", "up", "print level"]
    text = gdb(tine, run, "0", *look, "tine time 101", *look, flags=["--evaluations", "--time", 3001])
    assert_in_order(text, "$1 = true\n", "$2 = 1\n", "$3 = false\n", "$4 = 1\n")


@pytest.mark.parametrize(("stages", "note"), [(2, ""), (64, "tine-c++: note: this model will not skip idle logic: it has coverage\n")])
def test_only_a_large_model_is_cut_or_gets_a_note(tmp_path, stages, note):
    model = Model("verilator", tmp_path, lanes(stages))
    for flags, said in ([], ""), (["-DVM_COVERAGE=1"], note):
        done = call(COMPILER, "-O1", *flags, *model.flags, "-S", "-emit-llvm", "obj_dir/Vtb.cpp", "-o", "-", cwd=tmp_path)
        assert (done.stderr, "__tine_skip_begin" in done.stdout) == (said, bool(note) and not flags)


@pytest.mark.parametrize("signals", [900, 1100])
def test_a_file_that_is_compiled_alone_knows_the_size_of_its_model(tmp_path, signals):
    """Under Verilator 5.006, most files of logic do not include the table of modules."""
    steps = "".join(f"logic [7:0] r{i}; always @(posedge clk) r{i} <= r{i} + r{i - 1};\n" for i in range(1, signals))
    ports = "input clk, input [7:0] r0, output [7:0] out"
    model = Model("verilator", tmp_path, f"module tb({ports}); {steps} assign out = r{signals - 1}; endmodule")
    source = next(one for one in (tmp_path / "obj_dir").glob("*.cpp") if re.search(r"void \w+_nba_sequent_.*{", one.read_text()))
    assert "Vtb__Syms.h" not in source.read_text()
    text = call(COMPILER, "-O1", *model.flags, "-S", "-emit-llvm", source, "-o", "-", cwd=tmp_path).stdout
    assert ("__tine_skip_is_on" in text) == (signals > 1000)


@pytest.mark.parametrize("verilator", VERILATORS)
def test_tracing_an_array_does_not_expose_it(tmp_path, verilator):
    model = Model(verilator, tmp_path, """
      module tb(input clk, input [2:0] place, output [31:0] out);
        logic [31:0] words [8];
        always @(posedge clk) words[place] <= out + 1;
        assign out = words[~place];
      endmodule""", "--trace")
    (tmp_path / "tracing.cpp").write_text("".join(f'#include "{one.name}"\n' for one in tmp_path.glob("obj_dir/*Trace__0*.cpp")))
    model.compile("tracing.cpp", "tracing.o")
    call("llvm-objcopy-19", "-O", "binary", "--only-section=.tine.exposed", "tracing.o", "list", cwd=tmp_path)
    assert "words" in (tmp_path / "obj_dir/Vtb__Trace__0.cpp").read_text()
    assert sum(end - begin for _, begin, end in struct.iter_unpack("<3Q", (tmp_path / "list").read_bytes())) < 32
