// Tests that have names: their failures in groups, and all those of one run.

import {count, counted, duration} from './format.js';
import {PagedTable, badge, command, fill, h, runLink, titled} from './parts.js';

export const VERDICTS = ['failed', 'timeout', 'unfinished', 'running', 'waiting', 'waived', 'passed'];
const MOST_GROUPS = 100;

export const isActive = (run) => run.status === 'running' || run.status === 'queued';

const newBadge = (test) => test.new && badge('new');

// From the lines that the server sends. Those that need looking at come first.
export function readTests(rows) {
  const tests = rows.split('\n').slice(0, -1).map((row) => {
    const [task, name, isWord, seed, verdict, microseconds, isNew, reason] = row.split('\t');
    const seconds = microseconds ? microseconds / 1e6 : null;
    return {task, name, word: isWord === '1' ? name : task, seed, verdict, seconds, new: isNew === '1', reason};
  });
  const rank = (test) => VERDICTS.indexOf(test.verdict);
  return tests.sort((a, b) => rank(a) - rank(b) || b.new - a.new || (a.verdict === 'running' ? b.seconds - a.seconds : 0));
}

// `runs` are pairs of a run and its own groups. New errors come first, and then larger groups.
function merge(runs) {
  const merged = new Map();
  for (const [run, groups] of runs) {
    for (const group of groups) {
      if (!merged.has(group.key)) merged.set(group.key, {...group, count: 0, new_count: 0, tests: [], jobs: new Set()});
      const sum = merged.get(group.key);
      sum.count += group.count;
      sum.new_count += group.new_count;
      sum.old_error ||= group.old_error;
      sum.new_error = (sum.new_error || group.new_error) && !sum.old_error;
      sum.tests.push(...group.tests.map((test) => ({...test, run})));
      sum.jobs.add(`${run.user}'s ${run.name}`);
    }
  }
  return [...merged.values()].sort((a, b) => b.new_error - a.new_error || b.count - a.count);
}

// Its element lasts, so that a group stays open, and on its page, when there is news.
class Group {
  #summary = h('summary');
  #rest = h('p.faint');

  constructor(columns, open) {
    this.table = new PagedTable(columns, 5);
    this.element = h('details', {open}, this.#summary, this.table.element, this.#rest);
  }

  show(group, namesJobs) {
    const news = group.new_error ? 'new error' : `${count(group.new_count)} new`;
    const jobs = group.jobs.size > 2 ? counted(group.jobs.size, 'job') : [...group.jobs].join(', ');
    fill(
      this.#summary,
      badge(group.verdict, `${count(group.count)} ${group.verdict}`),
      group.new_count > 0 && badge('new', news),
      h('code', group.reason),
      namesJobs && h('span.faint', jobs),
    );
    this.table.show(group.tests.sort((a, b) => b.new - a.new));
    const unseen = group.count - group.tests.length;
    fill(this.#rest, unseen > 0 && `And ${count(unseen)} more, ${namesJobs ? "on their runs' pages" : 'below'}.`);
    return this.element;
  }
}

export class FailedTests {
  #groups = new Map();
  element = h('section.card', {id: 'failed-tests'});

  // `link` makes what stands for a test. There are `runColumns` if the tests are of several runs.
  constructor(link, runColumns = []) {
    this.namesJobs = runColumns.length > 0;
    this.columns = [
      ['Test', (test) => [link(test), ' ', newBadge(test), test.simulated_time && h('span.faint', ` at time ${count(BigInt(test.simulated_time))}`)], 'wide'],
      ...runColumns.map(([heading, show, kind]) => [heading, (test) => show(test.run), kind]),
      ['Seed', (test) => test.seed, 'number'],
      ['Debug', (test) => command(`tine ${isActive(test.run) ? 'logs' : 'debug'} ${test.run.run} --task ${test.word}`)],
    ];
  }

  show(runs) {
    const groups = merge(runs);
    const elements = groups.slice(0, MOST_GROUPS).map((group, position) => {
      if (!this.#groups.has(group.key)) this.#groups.set(group.key, new Group(this.columns, position === 0));
      return this.#groups.get(group.key).show(group, this.namesJobs);
    });
    const rest = elements.length === MOST_GROUPS && h('p.faint', 'There may be more; `tine ls --failed` has them all.');
    fill(this.element, groups.length > 0 && h('h2', 'Failed tests, by error'), elements, rest);
  }
}

// `runs` are pairs of a run and the server's sentences on its waivers.
export function waiversCard(runs, namesJobs) {
  const lines = runs.flatMap(([run, sentences = []]) => sentences.map((text) => h('p', namesJobs && [runLink(run), ` ${run.user}'s ${run.name}: `], text)));
  const rest = lines.length > MOST_GROUPS && h('p.faint', 'There are more; `tine ls` has them all.');
  return lines.length > 0 && h('section.card', {id: 'waivers'}, h('h2', 'Waivers'), lines.slice(0, MOST_GROUPS), rest);
}

// By run. They outlast a visit to a test.
const searches = new Map();

export class TestsCard {
  #tests = [];
  #search = h('input', {type: 'search', placeholder: 'Name, seed, verdict or error'});

  constructor(link, run) {
    this.#search.value = searches.get(run) ?? '';
    this.#search.oninput = () => {
      searches.set(run, this.#search.value);
      this.show(this.#tests, 0);
    };
    this.table = new PagedTable([
      ['Test', link, 'name'],
      ['Verdict', (test) => [badge(test.verdict), ' ', newBadge(test)]],
      ['Seed', (test) => test.seed, 'number'],
      ['Time', (test) => test.seconds !== null && duration(test.seconds), 'number'],
      ['', (test) => h('code', titled(test.reason)), 'wide'],
    ], 15);
    const title = h('div.row', h('h2.rest', 'Tests'), this.#search);
    this.element = h('section.card', {id: 'tests', hidden: true}, title, this.table.element);
  }

  show(tests, skip) {
    this.#tests = tests;
    this.element.hidden = tests.length === 0;
    const wanted = this.#search.value.toLowerCase();
    const words = (test) => `${test.name} ${test.seed} ${test.verdict} ${test.reason}`.toLowerCase();
    const isExact = (test) => test.name.toLowerCase() === wanted;
    const found = tests.filter((test) => words(test).includes(wanted));
    this.table.show([...found.filter(isExact), ...found.filter((test) => !isExact(test))], skip);
  }
}
