// The morning report: the night's runs, their failed tests and other failures by error, and the queue.

import {get, pause, poll} from './api.js';
import {count, counted, duration, labelsOf, moment, momentIn, nightOf} from './format.js';
import {NamedTestCard} from './named_test.js';
import {PagedTable, badge, command, fill, h, meter, runLink, testLink, tile, titled} from './parts.js';
import {FailedTests, isActive, waiversCard} from './tests.js';
import {CausesCard} from './why_card.js';

const AGES = {'12h': 'Last 12 hours', '24h': 'Last 24 hours', '3d': 'Last 3 days', '7d': 'Last week', all: 'All time'};
const STATUSES = ['ok', 'failed', 'conflict', 'aborted', 'refused', 'running', 'queued'];
const MOST_GROUPS = 100;
const PAUSE_FOR_NODES_MS = 5000;

// These outlast a visit to a run.
const chosen = {age: '24h', user: '', night: '', search: ''};

const RUN = ['Run', runLink];
const STATUS = ['Status', (run) => badge(run.status)];
const USER = ['User', (run) => run.user];
const SUBMITTED = ['Submitted', (run) => moment(run.submitted)];
const NIGHT = ['Night', (run) => titled(nightOf(run)), 'name'];
const name = (kind) => ['Name', (run) => titled(run.name), kind];

const GROUP_COLUMNS = [
  RUN,
  USER,
  name('wide'),
  ['Failed tasks', (run) => count(run.failed_tasks), 'number'],
  ['Replay', (run) => command(run.first_error.replay)],
  ['Debug', (run) => command(run.first_error.debug)],
];
const QUEUE_COLUMNS = [
  RUN,
  STATUS,
  USER,
  name('name'),
  ['Tests', ({now}) => (now === null ? badge('unknown') : now && [titled(now.counts), h('br'), h('span.faint', titled(now.longest))]), 'wide'],
  ['Priority', (run) => run.priority, 'number'],
  SUBMITTED,
  ['Should end', ({now}) => now?.seconds_left && momentIn(now.seconds_left)],
];
const FINISHED_COLUMNS = [
  RUN,
  STATUS,
  USER,
  name('name'),
  ['Night', (run) => titled(run.night ?? ''), 'name'],
  SUBMITTED,
  ['Tasks', (run) => count(run.tasks), 'number'],
  ['Took', (run) => duration(run.wall_seconds), 'number'],
  ['First error', (run) => titled(run.first_error?.reason ?? ''), 'wide'],
];

function matches(run, ofTests) {
  const words = [run.run, run.name, run.status, run.first_error?.reason, labelsOf(run), ofTests].join(' ').toLowerCase();
  const has = (field) => !chosen[field] || run[field] === chosen[field];
  return has('user') && has('night') && words.includes(chosen.search.toLowerCase());
}

// Its element lasts, so that a group stays open, and on its page, when there is news.
class Group {
  #summary = h('summary');
  #table = new PagedTable(GROUP_COLUMNS, 5);

  constructor(open) {
    this.element = h('details', {open}, this.#summary, this.#table.element);
  }

  show(runs) {
    const [{status, first_error}] = runs;
    const users = new Set(runs.map((run) => run.user));
    const who = users.size > 3 ? counted(users.size, 'user') : [...users].join(', ');
    const size = badge(status, `${count(runs.length)} ${status}`);
    fill(this.#summary, size, h('code', first_error.reason), h('span.faint', who));
    this.#table.show(runs);
    return this.element;
  }
}

class RunsView {
  #night = {runs: [], groups: [], tests: {}, running: {}};
  #groups = new Map();
  #users = h('select', {ariaLabel: 'User', onchange: () => this.#choose({user: this.#users.value})});
  #nights = h('select', {ariaLabel: 'Night', onchange: () => this.#choose({night: this.#nights.value})});
  #failedTests = new FailedTests((test) => testLink(test.run.run, test), [USER, name('name'), NIGHT]);
  #missingNodes = h('p.card.toned.down', {id: 'missing-nodes'});
  #coverage = h('a', {hidden: true}, 'Coverage of the night');
  #named;
  #causes = new CausesCard();
  #totals = h('div.tiles');
  #shares = h('div');
  #unread = h('p.card.toned.unfinished', {id: 'unread'});
  #failures = h('section.card', {id: 'failures'});
  #waivers = h('div');
  #queueCard = h('section.card', {id: 'queue'});
  #queue = new PagedTable(QUEUE_COLUMNS, 10);
  #finished = new PagedTable(FINISHED_COLUMNS, 25);

  constructor(main, ages, signal) {
    this.#named = new NamedTestCard(signal);
    const search = h('input', {type: 'search', placeholder: 'Job, test, id, status or error', value: chosen.search});
    search.oninput = () => this.#choose({search: search.value});
    fill(this.#queueCard, h('h2', 'Running and queued'), this.#queue.element).hidden = true;
    fill(
      main,
      h('div.row', h('h1.rest', 'Runs'), this.#coverage, search, this.#users, this.#nights, ages),
      this.#missingNodes,
      this.#totals,
      this.#shares,
      this.#unread,
      this.#named.element,
      this.#failedTests.element,
      this.#causes.element,
      this.#failures,
      this.#waivers,
      this.#queueCard,
      h('section.card', {id: 'finished'}, h('h2', 'Finished'), this.#finished.element),
    );
  }

  show(night) {
    this.#night = night;
    this.#offer(this.#users, 'user');
    this.#offer(this.#nights, 'night');
    this.#nights.hidden = this.#nights.length === 1;
    this.#draw();
  }

  showNodes(nodes) {
    const missing = nodes.filter((node) => node.state !== 'up');
    const words = `${count(missing.length)} of ${counted(nodes.length, 'node')} down or unresponsive`;
    fill(this.#missingNodes, missing.length > 0 && h('a', {href: '#nodes'}, words));
  }

  #offer(select, field) {
    const values = [...new Set(['', chosen[field], ...this.#night.runs.map((run) => run[field] ?? '')])].sort();
    if (values.join() === [...select.options].map((option) => option.value).join() && select.length > 0) return;
    fill(select, values.map((value) => new Option(value || `All ${field}s`, value))).value = chosen[field];
  }

  #choose(change) {
    Object.assign(chosen, change);
    this.#draw();
  }

  #draw() {
    // Null if they have not been read, and undefined if there can be none.
    const failuresOf = (run) => (isActive(run) ? this.#night.running : this.#night.tests)[run.run];
    const groupsOf = (run) => failuresOf(run)?.groups ?? [];
    const wordsOf = (run) => `${failuresOf(run)?.words ?? ''}${failuresOf(run)?.names ?? ''}`;
    const isUnread = (run) => failuresOf(run) === null || failuresOf(run)?.groups === null;
    const isUnsearched = (run) => isUnread(run) || failuresOf(run)?.has_all_words === false;
    const found = this.#night.runs.filter((run) => matches(run, isUnsearched(run) ? chosen.search : wordsOf(run)));
    // A test's whole name means that test, and not each that has it in its name.
    const named = found.filter((run) => chosen.search && failuresOf(run)?.names?.includes(`\n${chosen.search}\n`));
    const runs = named.length > 0 ? found.filter((run) => named.includes(run) || isUnsearched(run)) : found;
    this.#named.show(chosen.search, named);
    const ofNight = chosen.night && this.#night.runs.find((run) => run.night === chosen.night);
    Object.assign(this.#coverage, {hidden: !ofNight, href: `#coverage/${ofNight?.run}/night`});
    const unread = runs.filter(chosen.search ? isUnsearched : isUnread).length;
    fill(this.#unread, unread > 0 && `The page has not read all the failures of ${counted(unread, 'run')}; \`tine ls --failed\` lists them.`);
    const counts = STATUSES.map((status) => [status, runs.filter((run) => run.status === status).length]);
    const tiles = counts.map(([status, n]) => (n > 0 || status !== 'refused') && tile(status, count(n), n && status));
    fill(this.#totals, tile('runs', count(runs.length)), tiles);
    fill(this.#shares, meter(runs.length, counts));
    this.#failedTests.show(named.length > 0 ? [] : runs.map((run) => [run, groupsOf(run)]));
    fill(this.#waivers, waiversCard(runs.map((run) => [run, failuresOf(run)?.waivers]), true));
    this.#causes.show(runs);
    const untold = runs.filter((run) => run.status !== 'failed' || groupsOf(run).length === 0);
    this.#drawGroups(new Map(untold.map((run) => [run.run, run])));

    const active = runs.filter(isActive).sort((a, b) => (a.status === 'queued') - (b.status === 'queued'));
    this.#queueCard.hidden = active.length === 0;
    this.#queue.show(active.map((run) => ({...run, now: this.#night.running[run.run]})));
    this.#finished.show(runs.filter((run) => !isActive(run)).reverse());
  }

  #drawGroups(runsById) {
    const groups = this.#night.groups
      .map((ids) => ids.flatMap((id) => runsById.get(id) ?? []))
      .filter((runs) => runs.length);
    const elements = groups.slice(0, MOST_GROUPS).map((runs, position) => {
      const key = `${runs[0].status} ${runs[0].first_error.signature}`;
      if (!this.#groups.has(key)) this.#groups.set(key, new Group(position === 0));
      return this.#groups.get(key).show(runs);
    });
    const unseen = groups.length - elements.length;
    const rest = unseen > 0 && h('p.faint', `And ${count(unseen)} more; narrow the search.`);
    fill(this.#failures, groups.length > 0 && h('h2', 'Runs that went wrong, by first error'), elements, rest);
  }
}

// An outage is left to the banner.
async function watchNodes(view, signal) {
  for (; !signal.aborted; await pause(PAUSE_FOR_NODES_MS)) view.showNodes(await get('nodes', signal).catch(() => []));
}

export function showRuns(main, signal) {
  const ages = h('select', {ariaLabel: 'Age'}, Object.entries(AGES).map(([age, label]) => new Option(label, age)));
  const view = new RunsView(main, ages, signal);
  watchNodes(view, signal);
  let asking;
  ages.value = chosen.age;
  ages.onchange = () => {
    asking?.abort();
    asking = new AbortController();
    chosen.age = ages.value;
    poll(`night/${chosen.age}`, AbortSignal.any([signal, asking.signal]), (night) => view.show(night));
  };
  ages.onchange();
}
