"""Short runs of the examples, for the tests that compare one place's answers with another's."""

from harness.build import BUILD, REPO

EXAMPLES = BUILD / "examples"
NETLIST = REPO / "examples/fault_campaign/accumulator.bench"

_ARGUMENTS = {
    "hello": "",
    "race": "",
    "regression": "--tests 400 --length 20 --seed 13 --plant-bug --plant-hang",
    "fault_campaign": "--faults-per-task 4",
}
NAMES = list(_ARGUMENTS)


def start_example(tine, name, folder=EXAMPLES):
    return tine.start_run("--seed", 1, "--input", f"netlist={NETLIST}", folder / name, "--", *_ARGUMENTS[name].split())
