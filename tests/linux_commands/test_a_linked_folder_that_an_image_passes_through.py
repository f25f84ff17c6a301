"""W3700: a link's folder is not packed if any image file has something below it, so its cases are skipped in silence."""

from harness.images import image_of
from harness.listed import write_list


def run_suite(tine, tmp_path, tools):
    for name, text in {"common/cases/alu.case": "wrong", f"{tools}/gen": "a tool", "list/local/add.case": "right"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    (tmp_path / "list/common").symlink_to("../common")
    tine.check("image", "-o", tmp_path / "own.img", tmp_path / tools)
    suite = "for case in $(find -L . -name '*.case'); do [ $(cat $case) = right ] || exit 1; done"
    images = [str(image_of("cat", "find")), "../own.img"]
    return tine.run("--tests", write_list(tmp_path / "list", {"t": {"command": ["sh", "-c", suite]}}, image=images))


def test_a_case_behind_a_link_is_run_though_an_image_has_a_tool_of_that_folder(tine, tmp_path):
    ran = run_suite(tine, tmp_path, "common/bin")
    assert ran.code != 0, ran


def test_control_the_tool_is_elsewhere(tine, tmp_path):
    ran = run_suite(tine, tmp_path, "tools/bin")
    assert ran.code == 1, ran
