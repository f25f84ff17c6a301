// Draws a Timeline on a canvas. Dragging a box zooms into it, in time and in nodes; a click picks a task.

import {clamp, count, duration} from './format.js';
import {fill, h, styled} from './parts.js';
import {KINDS} from './timeline.js';

// In CSS pixels.
const LABEL_WIDTH = 48;
const LABEL_HEIGHT = 16;
const AXIS_HEIGHT = 22;
const TALLEST_LANE = 18;
const TALLEST_PLOT = 480;
const SMALLEST_SPAN = 0.5; // So that one straggler among thousands of lanes shows.
const SMALLEST_RARE_SPAN = 3;
const REACH = 3; // Of the pointer.

const CLOCK_STEPS = [15, 30, 60, 120, 300, 600, 1200, 1800, 3600, 7200, 14400, 43200, 86400]; // In seconds.

// A round time that is at least `least`.
function tickStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  const steps = least > 10 && least < CLOCK_STEPS.at(-1) ? CLOCK_STEPS : [1, 2, 5, 10].map((n) => n * power);
  return steps.find((step) => step >= least);
}

export class Plot {
  #timeline;
  #zoom = null; // {start, end, top, bottom}
  #marked = [];
  #markedTask;
  #dragStart = null;
  #canvas = h('canvas', {role: 'img', ariaLabel: 'Attempts at tasks, by node and time'});
  #box = h('div.box', {hidden: true});
  #tip = h('div.tip', {hidden: true});
  #legend = h('div.row.legend');
  #note = h('span.faint.rest');
  #zoomOut = h('button', {disabled: true, onclick: () => this.#zoomTo(null)}, 'Zoom out');

  // `pick` takes a task's id or name, and `nameOf` gives what to call a task.
  constructor(pick, nameOf, signal) {
    this.nameOf = nameOf;
    const find = h('input', {placeholder: 'Find a name, or 0.17', required: true});
    find.onchange = () => find.reportValidity() && pick(find.value);
    const heading = h('div.row', h('h2', 'Timeline'), this.#note, find, this.#zoomOut);
    const plot = h('div.plot', this.#canvas, this.#box, this.#tip);
    this.element = h('section.card', {id: 'timeline'}, heading, plot, this.#legend);
    this.#listen(pick);
    addEventListener('resize', () => this.#draw(), {signal});
    matchMedia('(prefers-color-scheme: dark)').addEventListener('change', () => this.#draw(), {signal});
  }

  show(timeline, note) {
    this.#timeline = timeline;
    this.element.hidden = timeline.spans.length === 0;
    this.#note.textContent = `Drag a box to zoom. ${note} ${timeline.complete ? '' : 'Later attempts did not fit.'}`;
    const entries = [...timeline.attemptsByKind].filter(([, attempts]) => attempts > 0);
    fill(this.#legend, entries.map(([kind, attempts]) => h(
      'span',
      styled(h('i'), {background: `var(${kind.colour})`}),
      `${kind.label}: ${count(attempts)}`,
    )));
    this.mark(this.#markedTask);
  }

  mark(task) {
    this.#markedTask = task;
    this.#marked = this.#timeline.attemptsAt(task);
    this.#draw();
  }

  #zoomTo(zoom) {
    this.#zoom = zoom;
    this.#zoomOut.disabled = !zoom;
    this.#draw();
  }

  // Between the timeline's units and the canvas's.
  #scales() {
    const whole = {start: 0, end: this.#timeline.length, top: 0, bottom: this.#timeline.height};
    const {start, end, top, bottom} = this.#zoom ?? whole;
    const width = this.#canvas.clientWidth;
    const height = Math.min(this.#timeline.height * TALLEST_LANE, TALLEST_PLOT);
    const perSecond = (width - LABEL_WIDTH) / (end - start);
    const perLane = height / (bottom - top);
    return {
      start, end, width, height, perSecond, perLane,
      x: (time) => LABEL_WIDTH + (time - start) * perSecond,
      y: (lane) => (lane - top) * perLane,
      timeAt: (x) => start + (clamp(x, LABEL_WIDTH, width) - LABEL_WIDTH) / perSecond,
      laneAt: (y) => top + clamp(y, 0, height) / perLane,
    };
  }

  // [x, y, width, height], with a hairline between neighbours that are large enough to spare one.
  #rectangle(span, scales) {
    const least = span.kind.rare ? SMALLEST_RARE_SPAN : SMALLEST_SPAN;
    const x = scales.x(Math.max(span.start, scales.start));
    const width = scales.x(Math.min(span.end, scales.end)) - x;
    const trim = (size) => Math.max(size > 4 ? size - 1 : size, least);
    return [Math.min(x, scales.width - least), scales.y(span.top), trim(width), trim(scales.perLane)];
  }

  #draw() {
    if (this.element.hidden || !this.#timeline) return;
    const scales = this.#scales();
    const height = scales.height + AXIS_HEIGHT;
    Object.assign(this.#canvas, {width: scales.width * devicePixelRatio, height: height * devicePixelRatio});
    const pen = this.#canvas.getContext('2d');
    const style = getComputedStyle(this.#canvas);
    const use = (colour) => (pen.fillStyle = pen.strokeStyle = style.getPropertyValue(colour));
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = `11px ${style.fontFamily}`;
    pen.textBaseline = 'middle';
    this.#drawAxis(pen, use, scales);
    pen.rect(0, 0, scales.width, scales.height);
    pen.clip();
    this.#drawRows(pen, use, scales);
    this.#drawSpans(pen, use, scales);
  }

  #drawAxis(pen, use, {start, end, x, width, height, perSecond}) {
    const step = tickStep(100 / perSecond);
    const decimals = Math.max(0, -Math.floor(Math.log10(step)));
    pen.textAlign = 'center';
    for (let tick = Math.ceil(start / step); tick * step <= end; ++tick) {
      const time = tick * step;
      use('--line');
      pen.fillRect(Math.round(x(time)), 0, 1, height + 4);
      use('--faint');
      const label = step > 10 ? duration(time) : `${time.toFixed(decimals)} s`;
      if (x(time) + pen.measureText(label).width / 2 < width) pen.fillText(label, x(time), height + 14);
    }
  }

  #drawRows(pen, use, {y, width, height, perLane}) {
    let free = LABEL_HEIGHT / 4;
    pen.textAlign = 'right';
    this.#timeline.rows.forEach((row, position) => {
      const [top, bottom] = [y(row.top), y(row.top + row.height)];
      if (bottom < 0 || top > height) return;
      use('--stripe');
      if (position % 2 === 0 && row.height * perLane > 6) pen.fillRect(0, top, width, bottom - top);
      const middle = (Math.max(top, 0) + Math.min(bottom, height)) / 2;
      if (middle < free || middle > height - LABEL_HEIGHT / 4) return;
      use('--faint');
      pen.fillText(`n${row.node}`, LABEL_WIDTH - 8, middle);
      free = middle + LABEL_HEIGHT;
    });
  }

  #drawSpans(pen, use, scales) {
    const isShown = (span) => span.end >= scales.start && span.start <= scales.end;
    for (const kind of KINDS.toSorted((a, b) => Boolean(a.rare) - Boolean(b.rare))) {
      use(kind.colour);
      for (const span of this.#timeline.spansByKind.get(kind)) {
        if (isShown(span)) pen.fillRect(...this.#rectangle(span, scales));
      }
    }
    use('--text');
    pen.lineWidth = 2;
    for (const span of this.#marked.filter(isShown)) {
      const [x, y, width, height] = this.#rectangle(span, scales);
      pen.strokeRect(x - 3, y - 3, width + 6, height + 6);
    }
  }

  // The nearest within reach; a rare one, if there is any.
  #spanAt({offsetX, offsetY}) {
    const scales = this.#scales();
    let [nearest, best] = [null, Infinity];
    for (const span of this.#timeline.spans) {
      const across = Math.max(scales.x(span.start) - offsetX, offsetX - scales.x(span.end));
      const down = Math.max(scales.y(span.top) - offsetY, offsetY - scales.y(span.top + 1));
      const distance = Math.max(across, down, 0);
      const score = distance + (span.kind.rare ? 0 : REACH);
      if (distance <= REACH && score < best) [nearest, best] = [span, score];
    }
    return nearest;
  }

  #hover(event) {
    const span = this.#spanAt(event);
    this.#tip.hidden = !span;
    if (!span) return;
    const others = span.attempts > 1 ? ` and ${count(span.attempts - 1)} more` : '';
    const took = duration(span.end - span.start);
    this.#tip.textContent = `${this.nameOf(span.task)}${others} on n${span.node}\n${span.kind.label}, ${took}`;
    const left = Math.min(event.offsetX + 12, this.#canvas.clientWidth - this.#tip.offsetWidth);
    styled(this.#tip, {left: `${left}px`, top: `${event.offsetY + 16}px`});
  }

  // The box that is being dragged; or null, if the pointer has hardly moved.
  #dragged({offsetX, offsetY}) {
    if (!this.#dragStart) return null;
    const [left, right] = [this.#dragStart.x, offsetX].sort((a, b) => a - b);
    const [top, bottom] = [this.#dragStart.y, offsetY].sort((a, b) => a - b);
    if (right - left < 2 * REACH) return null;
    // A level stroke means every node.
    return bottom - top < 2 * REACH ? {left, right, top: 0, bottom: this.#scales().height} : {left, right, top, bottom};
  }

  #zoomInto({left, right, top, bottom}) {
    const {timeAt, laneAt, height} = this.#scales();
    const start = timeAt(left);
    const lanes = Math.max(laneAt(bottom) - laneAt(top), height / (2 * TALLEST_LANE));
    const first = Math.min(laneAt(top), this.#timeline.height - lanes);
    this.#zoomTo({start, end: Math.max(timeAt(right), start + 1e-4), top: first, bottom: first + lanes});
  }

  #listen(pick) {
    const canvas = this.#canvas;
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#dragStart = {x: event.offsetX, y: event.offsetY};
    };
    canvas.onpointermove = (event) => {
      const box = this.#dragged(event);
      this.#box.hidden = !box;
      if (!box) return this.#hover(event);
      this.#tip.hidden = true;
      const {left, right, top, bottom} = box;
      styled(this.#box, {left: `${left}px`, top: `${top}px`, width: `${right - left}px`, height: `${bottom - top}px`});
    };
    canvas.onpointerup = (event) => {
      const box = this.#dragged(event);
      this.#dragStart = null;
      this.#box.hidden = true;
      if (box) return this.#zoomInto(box);
      const span = this.#spanAt(event);
      if (span) pick(span.task);
    };
    canvas.onpointerleave = () => (this.#tip.hidden = true);
  }
}
