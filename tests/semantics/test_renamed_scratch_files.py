"""A descriptor does not follow a child's rename: it can only be closed (L166, W242)."""

import subprocess

import pytest

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>
#include <fstream>
int main(int, char** argv) {
  const std::string how = argv[1];
  const char* draft = "/tmp/d/draft";
  FILE* file = fopen(draft, argv[2]);
  const auto put = [&](const char* text) { fputs(text, file), fflush(file); };
  const auto child = [](auto body) { tine::fork(body).join(); };
  const auto publish = [&] { rename(draft, "moved"); };
  put("0");
  if (how == "plain") child(publish);
  if (how == "closed") child([&] { fclose(file), publish(); });
  if (how == "twice") child([&] { rename(draft, "/tmp/x"), rename("/tmp/x", "y"), rename("y", "/tmp/z"), rename("/tmp/z", "moved"); });
  if (how == "folder") child([&] { rename("/tmp/d", "d"), rename("d/draft", "moved"); });
  if (how == "grandchild") child([&] { child(publish), put("g"); });
  if (how == "failed") tine::fork_each(1, [&](int) { publish(), abort(); }).join_all();
  if (how == "after") child([&] { publish(), put("c"); });
  if (how == "before") child([&] { put("c"), publish(); });
  if (how == "later") child(publish), tine::parallel_for(2, [&](int) { put("c"); });
  if (how == "removed") child([&] { publish(), unlink("moved"), std::ofstream("moved") << "other"; });
  if (how == "replaced") child([&] { publish(), std::ofstream("new") << "other", rename("new", "moved"); });
  if (how == "only") tine::fork(publish, {.keep = tine::only()}).join();
  if (how == "mapped") *static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fileno(file), 0)) = 'm', child(publish);
  if (how == "read") put("more"), rewind(file), fgetc(file), child(publish), fgetc(file);
  if (how == "stdout") dup2(fileno(file), 1), child(publish), child([] { printf("t"); });
  if (how == "text") dup2(fileno(file), 1), child([&] { publish(), printf("t"); });
  if (how == "reused" || how == "beside") {
    auto first = tine::fork(publish);
    how == "beside" ? put("p") : void(std::ofstream(draft) << "next");
    first.join();
  }
  if (how == "buffered") fputs("b", file), child(publish);
  if (how == "cut" || how == "stored") {
    auto* mapped = how == "cut" ? nullptr : static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fileno(file), 0));
    auto first = tine::fork(publish);
    how == "cut" ? void(ftruncate(fileno(file), 0)) : void(*mapped = 'm');
    first.join();
    return 0;
  }
  if (how == "siblings") {
    tine::parallel_for(2, [&](int i) { std::ofstream(draft) << i, rename(draft, i == 0 ? "moved" : "next"); });
  }
  if (how == "stdout" || how == "text") close(1);
  const std::string then = argv[3];
  if (then == "write") put("1");
  if (then == "truncate") ftruncate(fileno(file), 0);
  if (then == "map") mmap(nullptr, 1, PROT_READ, MAP_SHARED, fileno(file), 0);
  if (then == "replace") dup2(2, fileno(file));
  if (then == "reopen") freopen("moved", "a", file), put("1");
  return fclose(file);
}"""


@pytest.fixture
def run(tine, compile_program):
    return lambda *words: tine.run("--no-backtrace", compile_program(SOURCE), "--", *words)


RENAMES = [("plain", b"0"), ("closed", b"0"), ("twice", b"0"), ("folder", b"0"), ("failed", b"0"), ("after", b"0c"),
           ("before", b"0c"), ("removed", b"other"), ("replaced", b"other"), ("siblings", b"0"), ("buffered", b"0b")]


@pytest.mark.parametrize("mode", ["a+", "w+"])
@pytest.mark.parametrize("how,text", [*RENAMES, ("only", b"0")])
def test_the_parent_may_close_its_descriptor(run, how, mode, text):
    outcome = run(how, mode, "close")
    assert outcome.code == 0 and outcome.files["moved"] == text, outcome
    assert outcome.files.get("next") == (b"1" if how == "siblings" else None)
    assert outcome.stdout == ""


@pytest.mark.parametrize("then,text", [("replace", b"0"), ("reopen", b"01")])
def test_the_parent_may_put_another_file_on_its_number(run, then, text):
    outcome = run("plain", "w", then)
    assert outcome.code == 0 and outcome.files["moved"] == text, outcome


@pytest.mark.parametrize("mode", ["a+", "w+"])
@pytest.mark.parametrize("how,then", [
    *((how, "write") for how, _ in RENAMES), ("plain", "truncate"), ("plain", "map"),
    *((how, "close") for how in ("grandchild", "later", "read", "mapped", "stored", "cut", "beside", "reused", "stdout", "text")),
])
def test_any_other_use_fails_by_name(run, how, mode, then):
    outcome = run(how, mode, then)
    assert outcome.code == 1 and "a child renamed /tmp/d/draft" in outcome.stderr, outcome


def test_under_only_the_parent_keeps_its_file(run):
    outcome = run("only", "w", "write")
    assert (outcome.code, outcome.files) == (0, {"moved": b"0"}), outcome


def test_a_direct_start_delivers_what_is_added_after_opening_it_again(tine, compile_program, tmp_path):
    (work := tmp_path / "work").mkdir()
    (work / "moved").write_text("last night's")
    subprocess.run([compile_program(SOURCE), "plain", "w", "reopen"], cwd=work, env=tine.env, timeout=120, check=True)
    assert (work / "moved").read_text() == "01"
