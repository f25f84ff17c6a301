// A run's attempts, laid out by node. Times are in seconds, and heights in lanes.

// Those that are `rare` are drawn last, and never too small to see.
const FINISHED = {label: 'finished', colour: '--finished'};
const PARENT = {label: 'forked and waited', colour: '--parent'};
const FAILED = {label: 'failed', colour: '--failed', rare: true};

// In the order of Span::Kind.
const SENT_KINDS = [
  FINISHED,
  {label: 'retry', colour: '--retry', rare: true},
  {label: 'backup', colour: '--backup', rare: true},
  {label: 'running', colour: '--running'},
  {label: 'lost with its node', colour: '--lost', rare: true},
  {label: 'given up as slow', colour: '--stopped', rare: true},
  {label: 'its node had an error', colour: '--lost', rare: true},
  {label: 'no longer needed', colour: '--stopped'},
];

export const KINDS = [FINISHED, PARENT, FAILED, ...SENT_KINDS.slice(1)];

const NUMBER_COLUMNS = ['nodes', 'lanes', 'kinds', 'attempts', 'starts', 'lengths'];
const GAP_LANES = 0.4;

const words = (column) => column.split(' ').slice(0, -1);
const numbers = (column) => words(column).map(Number);

export class Timeline {
  rows = []; // {node, top, height}

  constructor(sent) {
    Object.assign(this, {length: sent.length / 1e6, complete: sent.complete});
    const tasks = words(sent.tasks);
    const [nodes, lanes, kinds, attempts, starts, lengths] = NUMBER_COLUMNS.map((name) => numbers(sent[name]));
    const tops = this.#layOut(nodes, lanes);
    const parents = new Set(tasks.map((task) => task.slice(0, Math.max(task.lastIndexOf('.'), 0))));
    const failures = new Set(words(sent.failed));
    const kindOf = (task, kind, alone) => {
      if (kind === FINISHED && alone && failures.has(task)) return FAILED;
      return !kind.rare && parents.has(task) ? PARENT : kind;
    };
    this.spans = tasks.map((task, i) => ({
      task,
      node: nodes[i],
      kind: kindOf(task, SENT_KINDS[kinds[i]], attempts[i] === 1),
      attempts: attempts[i],
      start: starts[i] / 1e6,
      end: (starts[i] + lengths[i]) / 1e6,
      top: tops.get(nodes[i]) + lanes[i],
    }));
    this.spansByKind = new Map(KINDS.map((kind) => [kind, this.spans.filter((span) => span.kind === kind)]));
    this.#countAttempts(failures);
  }

  attemptsAt(task) {
    return this.spans.filter((span) => span.task === task);
  }

    // A short task that failed may have no bar of its own, but one that it shares with others that finished.
  #countAttempts(failures) {
    const total = (spans) => spans.reduce((sum, span) => sum + span.attempts, 0);
    const counts = new Map(KINDS.map((kind) => [kind, total(this.spansByKind.get(kind))]));
    const alone = new Set(this.spans.filter((span) => span.attempts === 1).map((span) => span.task));
    const sharing = total(this.spansByKind.get(FINISHED).filter((span) => span.attempts > 1));
    const hidden = Math.min(sharing, [...failures].filter((task) => !alone.has(task)).length);
    counts.set(FAILED, counts.get(FAILED) + hidden).set(FINISHED, counts.get(FINISHED) - hidden);
    this.attemptsByKind = counts;
  }

  #layOut(nodes, lanes) {
    const counts = new Map();
    nodes.forEach((node, i) => counts.set(node, Math.max(counts.get(node) ?? 0, lanes[i] + 1)));
    this.height = 0;
    for (const node of [...counts.keys()].sort((a, b) => a - b)) {
      this.rows.push({node, top: this.height, height: counts.get(node) + GAP_LANES});
      this.height += counts.get(node) + GAP_LANES;
    }
    return new Map(this.rows.map((row) => [row.node, row.top + GAP_LANES / 2]));
  }
}
