// A waveform that `tine dashboard` keeps. Signals' values are fetched as they are wanted. Times here count from its
// first, since a simulator's can be too large for a number.

import {get} from './api.js';

const PAUSE_MS = 200;
const SIGNALS_TRIED = 96;
const SIGNALS_AT_FIRST = 16;
const WIDEST_AT_FIRST = 256;

// Asks until the waveform has been made, which may have to be done again for one that was not kept.
async function getWhenMade(path, signal, onState) {
  for (;;) {
    const answer = await get(path, signal);
    if (answer.state === 'failed') throw new Error(answer.message);
    if (answer.state !== 'waiting' && answer.state !== 'making') return answer;
    onState?.(answer.state);
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  }
}

// The place in `times` of the last at or before `time`, or -1.
export function placeAt(times, time) {
  let [low, high] = [-1, times.length];
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if (times[middle] <= time) low = middle;
    else high = middle;
  }
  return low;
}

export const valueAt = ({times, values}, time) => values[placeAt(times, time)] ?? '';

function readChanges(text) {
  const [words, times, values] = [text.split(' '), [], []];
  for (let i = 0; i + 1 < words.length; i += 2) {
    if (times.at(-1) === Number(words[i])) [times, values].forEach((list) => list.pop());
    if (values.at(-1) === words[i + 1]) continue;
    times.push(Number(words[i]));
    values.push(words[i + 1]);
  }
  return {times, values};
}

function readSignal(line, number) {
  const [name, bits] = line.split(' ');
  const parts = name.split('.');
  return {number, name, bits: Number(bits), leaf: parts.at(-1), depth: parts.length};
}

const isWordOfMemory = (signal) => signal.leaf.endsWith(']');

// Stable, with the lowest rank first.
const ranked = (signals, rank) => signals.map((one) => [rank(one), one]).sort(([a], [b]) => a - b).map(([, one]) => one);

export class WaveData {
  static async load(path, signal, onState) {
    return new WaveData(path, signal, await getWhenMade(path, signal, onState));
  }

  constructor(path, signal, {from, to, exponent, message, signals}) {
    Object.assign(this, {path, exponent, message, from: BigInt(from), length: Number(BigInt(to) - BigInt(from))});
    this.signals = signals.split('\n').slice(0, -1).map(readSignal);
    this.ask = (rest) => getWhenMade(path + rest, signal);
  }

  timeAt(offset) {
    return this.from + BigInt(Math.round(offset));
  }

  // Gives each its `times` and `values`.
  async fetchValues(signals) {
    const lacking = signals.filter((signal) => !signal.times);
    if (lacking.length === 0) return;
    const changes = await this.ask(`/changes/${lacking.map((signal) => signal.number)}`);
    lacking.forEach((signal, i) => Object.assign(signal, readChanges(changes[i])));
  }

  // Those whose names have all the words. One that is just so named comes first, and then those nearest the top.
  search(text) {
    const words = text.toLowerCase().replace(/^top\./, '').split(/[\s*]+/).filter(Boolean);
    const found = this.signals.filter(({name}) => words.every((word) => name.toLowerCase().includes(word)));
    const isExact = ({name}) => `.${name.toLowerCase()}`.endsWith(`.${words.at(-1)}`);
    return ranked(found, (signal) => signal.depth + 100 * isWordOfMemory(signal) - 1000 * isExact(signal));
  }

  // What to show before anybody has chosen: a clock, signals that the error names, and those that changed last in
  // the module that it names, or near the top.
  async suggest(error) {
    const words = new Set(error.match(/[\w.[\]]*\w\]?/g));
    const paths = [...words].filter((word) => word.includes('.')).map((word) => `${word.replace(/^TOP\./, '')}.`);
    const isInScope = ({name, leaf}) => paths.some((path) => path.startsWith(name.slice(0, -leaf.length)));
    const isNamed = ({name, leaf}) => words.has(name) || (leaf.includes('_') && words.has(leaf));
    const narrow = this.signals.filter((signal) => signal.bits <= WIDEST_AT_FIRST && (!isWordOfMemory(signal) || isNamed(signal)));
    const near = ranked(narrow, (signal) => (isInScope(signal) ? -signal.depth : signal.depth));
    const clocks = near.filter(({bits, leaf}) => bits === 1 && /(clk|clock)(_i)?$/i.test(leaf)).slice(0, 8);
    const [named, tried] = [near.filter(isNamed).slice(0, 4), near.slice(0, SIGNALS_TRIED)];
    await this.fetchValues([...new Set([...clocks, ...named, ...tried])]);
    const changes = (signal) => signal.times.length > 1;
    const latest = ranked(tried, (signal) => -signal.times.at(-1)).slice(0, SIGNALS_AT_FIRST);
    return [...new Set([...clocks.filter(changes).slice(0, 1), ...named, ...tried.filter((signal) => latest.includes(signal))])];
  }
}
