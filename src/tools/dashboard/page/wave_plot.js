// Draws some signals of a WaveData on a canvas, with a cursor. A click moves that, and a drag zooms.

import {clamp, count} from './format.js';
import {h, styled} from './parts.js';
import {placeAt} from './wave_data.js';

// In CSS pixels.
const ROW_HEIGHT = 24; // As in the style sheet. The axis has one too.
const MARGIN = 5;
const SLOPE = 3;
const REACH = 5; // Of the pointer.
const END_WIDTH = 72; // Past the last time, so that the last values can be read.

const CHANGES_AT_FIRST = 40; // Of the busiest signal.

export class WavePlot {
  cursor;
  selected = null;
  #signals = [];
  #start = 0;
  #length;
  #dragStart = null;
  #canvas = h('canvas', {role: 'img', ariaLabel: 'The signals, by time', tabIndex: 0});
  #box = h('div.box', {hidden: true});
  #slider = h('input', {type: 'range', step: 'any', ariaLabel: 'Move in time'});
  element = h('div.plot', this.#canvas, this.#box, this.#slider);

  // `onCursor` is called when the cursor or the selected signal has changed.
  constructor(data, onCursor, signal) {
    Object.assign(this, {data, onCursor, cursor: data.length});
    this.#length = Math.max(data.length, 1);
    this.#listen();
    const observer = new ResizeObserver(() => requestAnimationFrame(() => this.#draw()));
    observer.observe(this.element);
    signal.addEventListener('abort', () => observer.disconnect());
    matchMedia('(prefers-color-scheme: dark)').addEventListener('change', () => this.#draw(), {signal});
  }

  show(signals, selected) {
    this.#signals = signals;
    this.selected = signals.includes(selected) ? selected : null;
    this.moveCursor(this.cursor, false);
  }

  zoomToLastChanges() {
    const start = Math.max(0, ...this.#signals.map(({times}) => times.at(-CHANGES_AT_FIRST) ?? 0));
    this.#view(start, this.data.length - start);
  }

  // `around` stays where it is.
  zoom(factor, around = clamp(this.cursor, this.#start, this.#start + this.#length)) {
    const length = clamp(this.#length / factor, 1, Math.max(this.data.length, 1));
    this.#view(around - ((around - this.#start) * length) / this.#length, length);
  }

  moveCursor(time, follows = true) {
    this.cursor = clamp(Math.round(time), 0, this.data.length);
    const isSeen = this.cursor >= this.#start && this.cursor <= this.#start + this.#length;
    this.#view(isSeen || !follows ? this.#start : this.cursor - this.#length / 2, this.#length);
    this.onCursor();
  }

  // To the next change of the selected signal, or else of any. `direction` is 1 or -1.
  step(direction) {
    const next = ({times}) => times[direction > 0 ? placeAt(times, this.cursor) + 1 : placeAt(times, this.cursor - 1)];
    const times = (this.selected ? [this.selected] : this.#signals).map(next).filter((time) => time !== undefined);
    if (times.length > 0) this.moveCursor(direction > 0 ? Math.min(...times) : Math.max(...times));
  }

  #view(start, length) {
    this.#length = Math.max(length, 1);
    const latest = Math.max(this.data.length - this.#length, 0);
    this.#start = clamp(start, 0, latest);
    Object.assign(this.#slider, {max: latest, value: this.#start, disabled: latest === 0});
    this.#draw();
  }

  get #perStep() {
    return Math.max(this.#canvas.clientWidth - END_WIDTH, 1) / this.#length;
  }

  #x = (time) => (time - this.#start) * this.#perStep;
  #timeAt = (x) => this.#start + x / this.#perStep;

  #draw() {
    const [width, height] = [this.#canvas.clientWidth, (this.#signals.length + 1) * ROW_HEIGHT];
    if (width === 0) return;
    styled(this.#canvas, {height: `${height}px`});
    Object.assign(this.#canvas, {width: width * devicePixelRatio, height: height * devicePixelRatio});
    const pen = this.#canvas.getContext('2d');
    const style = getComputedStyle(this.#canvas);
    const colours = Object.fromEntries(['line', 'stripe', 'faint', 'text', 'ok', 'accent'].map((name) => [name, style.getPropertyValue(`--${name}`)]));
    pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(pen, {font: `11px ${style.getPropertyValue('--mono')}`, textBaseline: 'middle', textAlign: 'center'});
    pen.fillStyle = colours.stripe;
    if (this.selected) pen.fillRect(0, (this.#signals.indexOf(this.selected) + 1) * ROW_HEIGHT, width, ROW_HEIGHT);
    pen.fillRect(this.#x(this.data.length), ROW_HEIGHT, width, height);
    this.#drawAxis(pen, colours, width, height);
    this.#signals.forEach((signal, i) => this.#drawSignal(pen, colours, width, signal, (i + 1) * ROW_HEIGHT));
    pen.fillStyle = colours.accent;
    pen.fillRect(Math.round(this.#x(this.cursor)), ROW_HEIGHT - MARGIN, 1.5, height);
  }

  #drawAxis(pen, colours, width, height) {
    const labelWidth = pen.measureText(count(this.data.timeAt(this.data.length))).width;
    const least = Math.max((labelWidth + 40) / this.#perStep, 1);
    const step = [1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(least))).find((n) => n >= least);
    const first = Math.round(this.#start) - Number(this.data.timeAt(this.#start) % BigInt(step));
    for (let time = first; time <= Math.min(this.#timeAt(width), this.data.length); time += step) {
      const x = Math.round(this.#x(time));
      pen.fillStyle = colours.line;
      pen.fillRect(x, ROW_HEIGHT - MARGIN, 1, height);
      pen.fillStyle = colours.faint;
      if (x > labelWidth / 2 && x < width - labelWidth / 2) pen.fillText(count(this.data.timeAt(time)), x, ROW_HEIGHT / 2 - 2);
    }
  }

  // Changes that are too close to tell apart are drawn as a band, so the work goes by pixels and not by changes.
  #drawSignal(pen, colours, width, {times, values, bits}, y) {
    const [top, middle, bottom] = [y + MARGIN - 0.5, y + ROW_HEIGHT / 2, y + ROW_HEIGHT - MARGIN + 0.5];
    const [perStep, letterWidth] = [this.#perStep, pen.measureText('0').width];
    const xOf = (time) => clamp(Math.round((time - this.#start) * perStep), -2 * SLOPE, width + 2 * SLOPE) + 0.5;
    const [lines, shade, bands] = [new Path2D(), new Path2D(), new Path2D()];
    pen.fillStyle = colours.text;
    for (let i = Math.max(placeAt(times, this.#start), 0); i < times.length && xOf(times[i]) < width; ++i) {
      const [left, right] = [xOf(times[i]), xOf(times[i + 1] ?? Infinity)];
      if (right - left < 2) {
        bands.rect(left - 0.5, top, 2, bottom - top);
        i = Math.max(i, placeAt(times, times[i] + 1 / perStep) - 1);
      } else if (bits === 1) {
        const isHigh = values[i] === '1';
        if (isHigh) shade.rect(left, top, right - left, bottom - top);
        lines.moveTo(left, isHigh === i > 0 ? bottom : top);
        for (const x of [left, right]) lines.lineTo(x, isHigh ? top : bottom);
      } else {
        const slope = Math.min(SLOPE, (right - left) / 2);
        for (const edge of [top, bottom]) {
          lines.moveTo(left, middle);
          for (const point of [[left + slope, edge], [right - slope, edge], [right, middle]]) lines.lineTo(...point);
        }
        const [from, to] = [Math.max(left, 0), Math.min(right, width)];
        const room = Math.floor((to - from - 2 * SLOPE) / letterWidth);
        const text = values[i].length <= room || !bits ? values[i] : values[i].replace(/^0+(?=.)/, '');
        const cut = room < 2 ? '' : bits ? `…${text.slice(1 - room)}` : `${text.slice(0, room - 1)}…`;
        pen.fillText(text.length <= room ? text : cut, (from + to) / 2, middle + 0.5);
      }
    }
    pen.fillStyle = pen.strokeStyle = colours.ok;
    pen.stroke(lines);
    pen.fill(bands);
    pen.globalAlpha = 0.14;
    pen.fill(shade);
    pen.globalAlpha = 1;
  }

  #click({offsetX, offsetY}) {
    this.selected = this.#signals[Math.floor(offsetY / ROW_HEIGHT) - 1] ?? this.selected;
    const [time, times] = [this.#timeAt(offsetX), this.selected?.times ?? []];
    const distance = (edge) => Math.abs(this.#x(edge) - offsetX);
    const edges = [0, 1].map((n) => times[placeAt(times, time) + n]).filter((edge) => distance(edge) <= REACH);
    this.moveCursor(edges.sort((a, b) => distance(a) - distance(b))[0] ?? Math.floor(time), false);
  }

  #listen() {
    const canvas = this.#canvas;
    const dragged = (event) => [this.#dragStart, clamp(event.offsetX, 0, canvas.clientWidth)].sort((a, b) => a - b);
    this.#slider.oninput = () => this.#view(this.#slider.valueAsNumber, this.#length);
    canvas.onpointerdown = (event) => {
      if (event.button !== 0) return;
      this.#dragStart = event.offsetX;
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (this.#dragStart === null) return;
      const [left, right] = dragged(event);
      this.#box.hidden = right - left <= REACH;
      styled(this.#box, {left: `${left}px`, width: `${right - left}px`, top: 0, height: canvas.style.height});
    };
    canvas.onpointerup = (event) => {
      if (this.#dragStart === null) return;
      const [left, right] = dragged(event);
      const [start, end] = [this.#timeAt(left), Math.min(this.#timeAt(right), this.data.length)];
      if (right - left > REACH) this.#view(start, end - start);
      else this.#click(event);
    };
    canvas.onlostpointercapture = () => {
      this.#dragStart = null;
      this.#box.hidden = true;
    };
    canvas.onwheel = (event) => {
      const sideways = event.shiftKey ? event.deltaX || event.deltaY : Math.abs(event.deltaX) > Math.abs(event.deltaY) && event.deltaX;
      if (event.ctrlKey) this.zoom(2 ** (-event.deltaY / 200), this.#timeAt(event.offsetX));
      else if (sideways) this.#view(this.#timeAt(sideways), this.#length);
      if (event.ctrlKey || sideways) event.preventDefault();
    };
  }
}
