"""--out never removes a file that is an input of the run, or that the user has moved away."""

import pytest

SOURCE = r"""
#include <fstream>
int main() {
  std::string name, text;
  if (std::ifstream("/in/plan") >> name >> text) std::ofstream(name) << (text == "-" ? "" : text);
}"""


@pytest.mark.parametrize("how,text", [("control", "new"), ("unchanged", "same"), ("empty", "-"), ("moved", "new")])
def test_the_file_stays(tine, compile_program, tmp_path, how, text):
    out, plan, first = tmp_path / "results", tmp_path / "plan", tmp_path / "first"
    kept = out / "saved/next"

    def run(state):
        tine.check("run", "--out", out, "--input", plan, "--input", f"state={state}", compile_program(SOURCE))

    first.write_text("same")
    plan.write_text(f"saved/next {text}")
    run(first)
    plan.write_text("report done")
    if how == "moved":
        kept = kept.parent.rename(tmp_path / "archive") / "next"
        (out / "saved").symlink_to(kept.parent)
        run(first)
    else:
        run(kept)
    assert kept.exists()
