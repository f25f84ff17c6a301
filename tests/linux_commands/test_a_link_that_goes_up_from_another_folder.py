"""W3707: `ln -s $PWD/../cases`, run in a build folder, makes a link that is broken for the test, which skips the cases."""

from harness.images import image_of
from harness.listed import write_list


def run_suite(tine, tmp_path, target):
    for name in ("list", "build", "cases"):
        (tmp_path / name).mkdir()
    (tmp_path / "cases/alu.case").write_text("wrong")
    (tmp_path / "list/cases").symlink_to(tmp_path / target)
    suite = "for case in $(find -L . -name '*.case'); do [ $(cat $case) = right ] || exit 1; done"
    images = [str(image_of("cat", "find")), "../cases"]
    return tine.run("--tests", write_list(tmp_path / "list", {"t": {"command": ["sh", "-c", suite]}}, image=images))


def test_a_link_through_a_folder_that_is_not_packed_still_leads_to_its_cases(tine, tmp_path):
    ran = run_suite(tine, tmp_path, "build/../cases")
    assert ran.code == 1, ran


def test_control_the_link_is_direct(tine, tmp_path):
    assert run_suite(tine, tmp_path, "cases").code == 1
