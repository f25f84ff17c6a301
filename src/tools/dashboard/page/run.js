// One run: its progress or its outcome, its tests, timeline and profile, the task that was picked, and its steps.

import {get, pause, poll} from './api.js';
import {count, duration, labelsOf, moment, momentIn} from './format.js';
import {badge, command, fill, h, meter, pager, table, testLink, tile} from './parts.js';
import {Plot} from './plot.js';
import {profileCard} from './profile.js';
import {FailedTests, TestsCard, VERDICTS, readTests, waiversCard} from './tests.js';
import {Timeline} from './timeline.js';

const taskLink = (task, pick) => h('a.mono', {onclick: () => pick(task)}, task);

const pageLink = (run, task) => h('a', {href: `#test/${run}/${task}`}, 'Log and waveform');

// Shows in `element` what `make` gives, unless it has since been asked to show something else. It asks again after an
// error that may pass.
async function load(element, path, make) {
  const request = (element.request = {});
  const showError = (error) => {
    if (!error.isFinal) pause().then(() => element.request === request && element.isConnected && load(element, path, make));
    return h('p.faint', error.message);
  };
  element.dataset.path = path;
  const content = await get(path).then(make, showError);
  if (element.dataset.path === path) fill(element, content);
}

function heading(run) {
  const {acknowledged, replicas, output_hash} = run.result;
  const facts = [
    `run ${run.run}`,
    run.user,
    run.night && `night ${run.night}`,
    run.choice,
    labelsOf(run),
    run.baseline && `compared with run ${run.baseline}`,
    moment(run.submitted),
    output_hash && `output hash ${output_hash.slice(0, 12)}`,
    acknowledged && `acknowledged ${replicas.length > 3 ? 'in parts on' : 'on'} ${replicas.join(', ')}`,
  ];
  return [
    h('div.row', h('h1', run.name), badge(run.status), h('code.faint.rest', run.arguments.join(' ').slice(0, 200))),
    h(
      'p.faint',
      `${facts.filter(Boolean).join(' · ')} · `,
      h('a', {href: `#history/${run.run}`}, 'history'),
      run.has_coverage && [' · ', h('a', {href: `#coverage/${run.run}`}, 'coverage')],
    ),
  ];
}

const countVerdicts = (tests) => VERDICTS.map((name) => [name, tests.filter((test) => test.verdict === name).length]);

function totalsOfTests({progress, result, seconds_so_far, tests: {seconds_left}}, tests) {
  const isShown = ([verdict, n]) => n > 0 || verdict === 'passed' || verdict === 'failed';
  return [
    tile('tests', count(tests.length)),
    ...countVerdicts(tests).filter(isShown).map(([verdict, n]) => tile(verdict, count(n), n && verdict)),
    progress ? seconds_so_far > 0 && tile('so far', duration(seconds_so_far)) : tile('took', duration(result.stats.wall_seconds)),
    seconds_left !== null && tile('should end', momentIn(seconds_left)),
    !progress && tile('processor time', duration(result.stats.task_cpu_seconds)),
  ];
}

function totals({progress, result, failed_tasks, seconds_so_far}, timeline) {
  if (failed_tasks === null) return [tile('failed', 'unknown', 'unknown'), tile('so far', duration(seconds_so_far))];
  const failed = tile('failed tasks', count(failed_tasks), failed_tasks && 'failed');
  if (progress) {
    return [
      tile('tasks done', `${count(progress.done)} of ${count(progress.forked)}`),
      failed,
      tile('running', count(progress.running)),
      tile('retried', count(progress.retried)),
      tile('so far', duration(seconds_so_far)),
    ];
  }
  return [
    tile('tasks', count(result.stats.tasks)),
    failed,
    tile('nodes', count(timeline.rows.length)),
    tile('took', duration(result.stats.wall_seconds)),
    tile('processor time', duration(result.stats.task_cpu_seconds)),
  ];
}

// Only a test that is known to have passed is green.
function progressBar({progress: {forked, done, running}, failed_tasks}, tests) {
  if (tests.length > 0) return meter(tests.length, countVerdicts(tests).filter(([verdict]) => verdict !== 'waiting'));
  return meter(forked, [['failed', failed_tasks], ['done', Math.max(done - failed_tasks, 0)], ['running', running]]);
}

function outcome(run, tests, pick, nameOf) {
  const card = (...children) => h(`section.card.toned.${run.status}`, {id: 'outcome'}, ...children);
  if (run.why_unknown) return h('section.card.toned.unfinished', {id: 'outcome', role: 'alert'}, h('p', run.why_unknown));
  if (run.progress) {
    const awaited = run.waiting_for.replace(/task (0[\d.]*)/, (_, task) => nameOf(task));
    const waiting = awaited && h('p', h('b', 'Waiting for '), awaited);
    const doubt = run.epoch > 1 && h('p', 'The run changed its lead. What had failed counts as waiting or running until the new one finds it, or runs it again.');
    return card(waiting, doubt, progressBar(run, tests));
  }
  if (!run.first_error || (run.status === 'failed' && run.tests?.groups.length > 0)) return null;
  const {task, replay, debug} = run.first_error;
  const title = run.conflict ? 'Conflict' : task ? 'First error' : 'No answer';
  return card(
    h('div.row', h('h2', title), task && h('span.faint', 'in task ', taskLink(task, pick)), task && !run.conflict && pageLink(run.run, task)),
    h('pre', run.conflict ?? run.cause ?? run.result.reason),
    h('div.row', command(replay), command(debug)),
  );
}

function whyNoText({is_end, is_pending}) {
  if (!is_end) return 'None of its text has reached the root.';
  return is_pending ? 'It has printed nothing so far, or is not running.' : 'The run has no text of it.';
}

class TaskCard {
  element = h('section.card', {id: 'task'});

  constructor(run) {
    this.run = run;
  }

  // `test` is there if the task is one.
  show(task, timeline, test) {
    if (!/^0(\.\d+)*$/.test(task)) return fill(this.element, h('p.faint', `No test is named ${task}.`));
    const word = test?.word ?? task;
    const attempts = timeline.attemptsAt(task);
    const columns = [
      ['Node', (span) => `n${span.node}`],
      ['Began', (span) => duration(span.start), 'number'],
      ['Took', (span) => duration(span.end - span.start), 'number'],
      ['Attempt', (span) => span.kind.label, 'wide'],
    ];
    const text = h('div');
    const commands = h('div.row');
    const offer = (verb) => verb !== 'logs' && command(`tine ${verb} ${this.run} --task ${word}`);
    load(commands, `verbs/${this.run}/${task}`, (verbs) => verbs.map(offer));
    const title = h('div.row', h('h2.rest', test?.name ?? `Task ${task}`), pageLink(this.run, task), commands);
    fill(this.element, title, test?.reason ? h('pre', test.reason) : null, attempts.length > 0 && table(columns, attempts), text);
    return load(text, `text/${this.run}/${task}`, (written) => [
      written.text ? h(written.is_end ? 'div.text.end' : 'div.text', h('pre', written.text)) : h('p.faint', whyNoText(written)),
      !written.whole && command(`tine logs ${this.run} --task ${word}`),
    ]);
  }
}

class StepsCard {
  #skip = 0;
  #list = h('div');
  #onlyFailed = h('input', {type: 'checkbox', onchange: () => this.show(0)});
  #title = h('div.row', h('h2.rest', 'Steps'), h('label', this.#onlyFailed, ' only failed'));
  element = h('section.card', {id: 'steps'}, this.#title, this.#list);

  constructor(run, pick) {
    this.run = run;
    this.columns = [
      ['Step', (step) => count(step.step), 'number'],
      ['Task', (step) => taskLink(step.task, pick)],
      ['Digest', (step) => h('code.faint', step.digest.slice(0, 16))],
      ['Outcome', (step) => badge('failure' in step ? 'failed' : 'ok')],
      ['', (step) => h('code', {title: step.failure ?? ''}, step.failure), 'wide'],
    ];
  }

  show(skip = this.#skip) {
    this.#skip = skip;
    load(this.#list, `${this.#onlyFailed.checked ? 'failed-steps' : 'steps'}/${this.run}/${skip}`, (page) => [
      page.total ? table(this.columns, page.steps) : h('p.faint', 'There are none.'),
      pager(skip, page.page_size, page.total, (to) => this.show(to)),
    ]);
  }
}

export function showRun(main, signal, id, firstPick) {
  let timeline;
  let tests = [];
  const findTest = (word) => tests.find((test) => test.task === word) ?? tests.find((test) => test.name === word);
  const pick = async (word) => {
    const test = findTest(word);
    plot.mark(test?.task ?? word);
    await taskCard.show(test?.task ?? word, timeline, test);
    taskCard.element.scrollIntoView({block: 'nearest'});
  };
  const [top, tiles, news, profile] = [h('div'), h('div.tiles'), h('div'), h('div')];
  const nameOf = (task) => findTest(task)?.name ?? `task ${task}`;
  const plot = new Plot(pick, nameOf, signal);
  const link = (test) => testLink(id, test);
  const [failedTests, testsCard] = [new FailedTests(link), new TestsCard(link, id)];
  const taskCard = new TaskCard(id);
  const steps = new StepsCard(id, pick);
  const body = [top, tiles, news, ...[failedTests, testsCard, plot, taskCard].map((card) => card.element), profile, steps.element];
  fill(main, h('p.faint', `Looking for run ${id}.`));

  poll(`run/${id}`, signal, (run) => {
    const isFirst = !main.contains(top);
    if (isFirst) fill(main, body);
    fill(top, heading(run));
    timeline = new Timeline(run.timeline);
    tests = readTests(run.tests?.rows ?? '');
    fill(tiles, run.tests ? totalsOfTests(run, tests) : totals(run, timeline));
    failedTests.show([[run, run.tests?.groups ?? []]]);
    testsCard.show(tests);
    fill(news, outcome(run, tests, pick, nameOf), waiversCard([[run, run.tests?.waivers]], false));
    plot.show(timeline, run.epoch > 1 ? 'The run changed its lead, and this is what the last one saw.' : '');
    fill(profile, profileCard(run, (task) => taskLink(task, pick)));
    steps.show();
    if (isFirst && firstPick) pick(firstPick);
    return !run.progress;
  });
}
