"""`tine coverage` agrees with a plain model and with `verilator_coverage`, and its ranked list covers the same points."""

import itertools
import json
import random
import re
import subprocess
import tomllib
from collections import Counter

import pytest

from harness.browser import Browser, start_dashboard
from harness.listed import by_name, write_list
from harness.processes import wait_until
from harness.verilated import driven_bench

# What it covers goes by its seed, its entropy, its arguments and its environment. `design` chooses its points.
BENCH = r"""
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
int main(int argc, char** argv) {
  const std::string ending = argv[2];
  while (ending == "hang") for (volatile int i = 0; i < 9; i = i + 1) {}
  const int design = argc > 3 ? atoi(argv[3]) : 0;
  std::mt19937 points(design), hits(atoi(argv[1]) + std::random_device()() + (getenv("MODE") ? 5 : 0));
  const char* kinds[] = {"line", "branch", "toggle", "user"};
  const char* modules[] = {"fifo", "alu__W8", "<b>bus</b>", "spare"};
  FILE* files[] = {fopen("coverage.dat", "w"), fopen("more.cov", "w")};
  for (FILE* file : files) fputs("# SystemC::Coverage-3\n", file);
  for (int i = 0; i < 60; ++i) {
    const int line = i < 45 ? i : 100 + points() % 30;
    const char* module = modules[line % (design % 2 ? 4 : 3)];
    fprintf(files[i % 2], "C '\1f\2top.sv\1l\2%d\1page\2v_%s/%s\1o\2if\1h\2top.u' %d\n", line, kinds[line / 3 % 4], module,
            hits() % (2 + line % 13) == 0 ? int(1 + hits() % 9) : 0);
  }
  return ending == "fail";
}
"""


@pytest.fixture
def bench(compile_program):
    return compile_program(BENCH)


def generate(folder, seed, **more):
    folder.mkdir(exist_ok=True)
    choose = random.Random(seed)
    tests = {"random": {"args": ["{seed}", "pass"], "seeds": choose.randint(2, 4)}, "bad": ["1", "fail"],
             'pin "é.x': {"args": ["{seed}", "pass"], "seeds": [7, 99]}, "plain": [str(seed), "pass"]}
    # The design follows a test's own arguments.
    for keys in tests.values():
        (keys["args"] if isinstance(keys, dict) else keys).append(str(seed))
    return write_list(folder, tests | more)


def counts_in(*files):
    counts = Counter()
    for name, count in re.findall(r"(?m)^C '(.*)' (\d+)$", b"".join(files).decode()):
        counts[name] += int(count)
    return counts


def covered(counts):
    return {name for name, count in counts.items() if count}


def files_by_test(tine, outcome):
    passed = [name for name, test in by_name(tine, outcome.result["run"]).items() if test["verdict"] == "passed"]
    return {name: [outcome.files[f"{name}/{file}"] for file in ("coverage.dat", "more.cov")] for name in passed}


def all_files(tine, *outcomes):
    return [file for outcome in outcomes for files in files_by_test(tine, outcome).values() for file in files]


def check_against_model(report, now, before):
    def page(name):
        return re.search("\1page\2v_(\\w+)/([^\1]*)", name).groups()

    def check(tally, is_in):
        def share(counts):
            own = {name: count for name, count in counts.items() if is_in(*page(name))}
            percent = pytest.approx(100 * len(covered(own)) / len(own)) if own else None
            return {"points": len(own), "covered": len(covered(own)), "percent": percent}

        assert {key: tally[key] for key in ("points", "covered", "percent")} == share(now)
        if before is None:
            assert [tally[key] for key in ("before", "change", "gained", "lost")] == [None] * 4
            return
        assert tally["before"] == share(before)
        common = [name for name in now if name in before and is_in(*page(name))]
        assert tally["gained"] == sum(now[name] > 0 and before[name] == 0 for name in common)
        assert tally["lost"] == sum(now[name] == 0 and before[name] > 0 for name in common)
        percents = tally["percent"], tally["before"]["percent"]
        assert tally["change"] == (None if None in percents else pytest.approx(percents[0] - percents[1]))

    pages = {page(name) for name in [*now, *(before or [])]}
    assert {(kind["name"], module["name"]) for module in report["modules"] for kind in module["kinds"]} == pages
    assert {kind["name"] for kind in report["kinds"]} == {kind for kind, _ in pages}
    check(report, lambda *_: True)
    for kind in report["kinds"]:
        check(kind, lambda its_kind, _: its_kind == kind["name"])
    for module in report["modules"]:
        check(module, lambda _, its_module: its_module == module["name"])
        for kind in module["kinds"]:
            check(kind, lambda *both: both == (kind["name"], module["name"]))
    assert len(report["lost_points"]) == (report["lost"] or 0)


def coverage(tine, *arguments):
    return json.loads(tine.check("coverage", "--json", *arguments))


def fewest(sets):
    everything = set().union(*sets)
    return next(size for size in itertools.count(1) if any(set().union(*some) == everything for some in itertools.combinations(sets, size)))


def test_runs_and_nights_are_counted_and_compared_as_a_plain_model_does(tine, bench, tmp_path):
    nights = []
    for night in range(3):
        flags = "--night", f"n{night}", "--seed", night
        lists = [generate(tmp_path / str(job), 2 * job + night // 2) for job in range(2)]
        nights.append([tine.run("--tests", listed, "--name", listed.parent.name, *flags, bench) for listed in lists])
    sums = [counts_in(*all_files(tine, *night)) for night in nights]
    own = [counts_in(*all_files(tine, night[0])) for night in nights]
    runs = [night[0].result["run"] for night in nights]
    for i in range(3):
        check_against_model(coverage(tine, runs[i]), own[i], own[i - 1] if i else None)
        check_against_model(coverage(tine, "--night", f"n{i}"), sums[i], sums[i - 1] if i else None)
    for baseline in "n0", runs[0]:
        check_against_model(coverage(tine, runs[2], "--baseline", baseline), own[2], own[0])
    report = coverage(tine, "--night", "n2", "--baseline", "n0", "--write", tmp_path / "sum.dat")
    check_against_model(report, sums[2], sums[0])

    paths = [tmp_path / f"{number}.dat" for number, _ in enumerate(all_files(tine, *nights[2]))]
    for path, data in zip(paths, all_files(tine, *nights[2])):
        path.write_bytes(data)
    subprocess.run(["verilator_coverage", "--write", tmp_path / "theirs.dat", *paths], check=True, timeout=300)
    assert (tmp_path / "sum.dat").read_bytes() == (tmp_path / "theirs.dat").read_bytes()
    text = tine.check("coverage", "--night", "n2", "--baseline", "n0")
    percent = f"{1000 * report['covered'] // report['points'] / 10}%"
    row = [str(report["points"]), str(report["covered"]), percent, f"{report['change']:+.2f}"]
    assert re.search(r"(?m)^all .*", text)[0].split()[1:5] == row
    assert re.search(r"(?m)^spare .* new ", text) and report["lost_points"][0] in text


@pytest.mark.parametrize("seed", range(4))
def test_the_ranked_list_is_as_short_as_any_and_covers_the_same_points(seed, tine, bench, tmp_path):
    flags = [(), ("--seed-multiplier", 2), ("--env", "MODE=a=b"), ("--tag", "all")][seed]
    listed = generate(tmp_path / "bench", seed)
    listed.write_text('tags = ["all"]\n' + listed.read_text())
    whole = tine.run("--tests", listed, "--seed", 2**64 - 1 - seed, *flags, bench)
    ranked = tmp_path / "elsewhere/ranked.toml"
    ranking = coverage(tine, whole.result["run"], "--rank", ranked, "--tests", listed)["ranking"]
    sets = {name: covered(counts_in(*files)) for name, files in files_by_test(tine, whole).items()}
    assert ranking["is_fewest"] and len(ranking["tests"]) == fewest(list(sets.values())) and ranking["passed"] == len(sets)
    assert [test["covers"] for test in ranking["tests"]] == [len(sets[test["name"]]) for test in ranking["tests"]]

    again = tine.run("--tests", ranked, bench)
    assert again.code == 0 and set(files_by_test(tine, again)) == {test["name"] for test in ranking["tests"]}, again
    assert covered(counts_in(again.files["coverage.dat"])) == covered(counts_in(whole.files["coverage.dat"]))
    assert coverage(tine, again.result["run"])["baselines"] == []  # It is another job than the whole list.
    assert coverage(tine, again.result["run"], "--baseline", whole.result["run"])["change"] == 0


def test_a_night_on_a_cluster_is_ranked_as_one_by_those_who_may_read_it(start_cluster, bench, tmp_path):
    cluster = start_cluster(1, "--slots", 2)
    lists = {name: generate(tmp_path / name[0], 0) for name in ("a/b=c", "dma")}
    runs = [cluster.run("--tests", path, "--name", name, "--night", "n", "--seed", i, bench)
            for i, (name, path) in enumerate(lists.items())]
    flags = [word for name, path in lists.items() for word in ("--tests", f"{name}={path}")]
    refused = cluster("coverage", "--night", "n", "--rank", tmp_path / "ranked", *flags[:2])
    assert refused.code == 2 and "--tests dma=FILE" in refused.stderr, refused
    ranking = coverage(cluster, "--night", "n", "--rank", tmp_path / "ranked", *flags)["ranking"]
    sets = [covered(counts_in(*files)) for run in runs for files in files_by_test(cluster, run).values()]
    assert len(ranking["tests"]) == fewest(sets)
    again = [cluster.run("--tests", each["file"], bench).files["coverage.dat"] for each in ranking["lists"]]
    assert covered(counts_in(*again)) == covered(counts_in(*all_files(cluster, *runs)))

    cluster.check("cluster", "add-user", "--user", "bob")
    for words in [runs[0].result["run"]], ["--night", "n"]:
        assert cluster("coverage", *words, env={"TINE_CLUSTER": str(cluster.dir / "users/bob")}).code == 2

    hangs = write_list(tmp_path, {"ends": ["1", "pass"], "hangs": ["1", "hang"]})
    going = cluster.submit("--tests", hangs, "--night", "n", bench)
    wait_until(lambda: by_name(cluster, going).get("ends", {}).get("verdict") == "passed", "one test has passed")
    assert (cluster("coverage", going).code, cluster("coverage", "--night", "n").code) == (2, 4)
    cluster.check("cancel", going)
    cancelled = cluster.wait(going)
    check_against_model(coverage(cluster, going), counts_in(*all_files(cluster, cancelled)), None)


def test_verilators_own_points_are_ranked_as_it_counts_them(tine, tmp_path):
    tests = {f"c{cycles}{noisy}": [f"+cycles={cycles}", f"+{noisy}"] for cycles in (6, 40, 300) for noisy in ("quiet", "noisy")}
    listed = write_list(tmp_path, tests)
    whole = tine.run("--tests", listed, driven_bench(), "--", "+coverage=coverage.dat")
    report = coverage(tine, whole.result["run"], "--rank", tmp_path / "ranked.toml", "--tests", listed)
    check_against_model(report, counts_in(whole.files["coverage.dat"]), None)
    assert {kind["name"] for kind in report["kinds"]} >= {"branch", "line", "toggle"} and report["modules"][0]["name"] == "tb"
    for name in tests:
        (tmp_path / name).write_bytes(whole.files[f"{name}/coverage.dat"])
    theirs = subprocess.run(["verilator_coverage", "--rank", *tests], cwd=tmp_path, check=True, capture_output=True, text=True).stdout
    rows = {name: (int(covers), int(adds))
            for covers, rank, adds, name in re.findall(r'(\d+), +(\d+), +(\d+), +"(.*)"', theirs) if rank != "0"}
    assert sum(adds for _, adds in rows.values()) == report["covered"] and len(report["ranking"]["tests"]) <= len(rows) < len(tests)
    again = tine.run("--tests", tmp_path / "ranked.toml", driven_bench())
    assert covered(counts_in(again.files["coverage.dat"])) == covered(counts_in(whole.files["coverage.dat"]))


def test_what_cannot_be_done_is_refused_by_name(tine, bench, tmp_path):
    listed = generate(tmp_path, 0)
    text, ranked = listed.read_text(), tmp_path / "ranked.toml"
    run, none = (tine.run("--tests", listed, *only, bench).result["run"] for only in ([], ["--only", "bad"]))
    other = write_list(tine.new_folder(), {"other": []})
    for words, message in [(["abc123"], "abc123"), (["--night", "never"], "never"), ([none], "has no coverage"),
                           ([run, "--baseline", "x"], '"x"'), ([run, "--baseline", none], none),
                           ([run, "--rank", ranked], "add --tests"), ([run, "--tests", listed], "--rank"),
                           ([run, "--rank", listed, "--tests", listed], "another place"),
                           ([run, "--rank", ranked, "--tests", other], "lacks the test")]:
        refused = tine("coverage", *words)
        assert refused.code == 2 and message in refused.stderr, refused
    assert listed.read_text() == text and not ranked.exists()

    assert "No fewer can" in tine.check("coverage", run, "--rank", ranked, "--tests", listed)
    good = ranked.read_text()
    name = next(iter(tomllib.loads(good)["keep"]))
    for bad, message in [(good + "gone = 5\n", '"gone"'), (good + "x = 0\n", "needs a seed"), ("timeout = 5\n" + good, "timeout"),
                         (good.replace("tests.toml", "moved.toml"), "check 'from'"), (good.split("[keep]")[0], "keep")]:
        ranked.write_text(bad)
        refused = tine("run", "--tests", ranked, bench)
        assert refused.code == 2 and message in refused.stderr, refused
    ranked.write_bytes(b"\xef\xbb\xbf" + good.replace("\n", "\r\n").encode())
    assert list(by_name(tine, tine.run("--tests", ranked, "--only", name, bench).result["run"])) == [name]


def test_the_page_has_a_runs_and_a_nights_coverage(tine, bench, tmp_path):
    for night in range(2):
        runs = [tine.run("--tests", generate(tmp_path, job), "--name", job, "--night", f"n{night}", "--seed", night, bench)
                for job in (0, 1)]
    run = runs[0].result["run"]
    with Browser(tmp_path / "browser") as browser:
        browser.open(f"{start_dashboard(tine)[1]}#run/{run}")
        for link, title, words in ("coverage", "Coverage of 0", [run]), ("Coverage of the night", "night n1", ["--night", "n1"]):
            browser.click(link)
            browser.await_text("h1", title)
            report = coverage(tine, *words)
            for part in "kinds", "modules":
                rows = {cells[0]: cells for cells in (re.split(r"[\t\n]+", row) for row in browser.texts(f"#{part} tbody tr"))}
                assert {name: (cells[1], cells[5]) for name, cells in rows.items()} == {
                    each["name"]: (f"{each['covered']} of {each['points']}", str(each["lost"])) for each in report[part]}
            assert browser.texts("#lost code") == report["lost_points"][:10]
        browser.click("Runs")
        browser.await_text("select[aria-label=Night]", "n0")
        browser.find("select[aria-label=Night]").send_keys("n0")
        browser.click("Coverage of the night")
        browser.await_text("main", "with no baseline")
        assert browser.complaints() == []
