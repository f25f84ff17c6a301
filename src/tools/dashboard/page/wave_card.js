// A test's waveform, with the search for signals, their values at the cursor, and the commands that go on from there.

import {count, counted} from './format.js';
import {command, fill, h} from './parts.js';
import {WaveData, valueAt} from './wave_data.js';
import {WavePlot} from './wave_plot.js';

const MOST_FOUND = 100;
const MOST_ROWS = 200;

const forShell = (word) => (/^\w[\w.]*$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

const stepOfTime = (exponent) => `${10 ** ((exponent + 15) % 3)} ${['fs', 'ps', 'ns', 'µs', 'ms', 's'][Math.floor(exponent / 3) + 5]}`;

// If it is too long, its start is what is cut.
const nameOf = ({name, leaf}) => h('span.path', h('bdi', h('span.faint', name.slice(0, -leaf.length)), leaf));

export class WaveCard {
  #to;
  #data;
  #plot;
  #shown = [];
  #loading = new AbortController();
  #note = h('span.faint.rest');
  #body = h('div.stack');
  #trouble = h('p.faint', {role: 'status'});
  #found = h('div.found');
  #rows = h('div.rows');
  #commands = h('div.row');
  #search = h('input', {type: 'search', placeholder: 'Find signals', oninput: () => this.#showFound()});
  #time = h('input.mono.time', {pattern: ' *[0-9][0-9,_ ]*', required: true, title: 'A whole number'});
  #evaluations = h('input', {type: 'checkbox', onchange: () => this.#load()});

  constructor(test, signal) {
    this.test = test;
    signal.addEventListener('abort', () => this.#loading.abort());
    this.#search.onkeydown = ({key}) => void (key === 'Enter' && this.#add(this.#data.search(this.#search.value).slice(0, 1)));
    this.#time.onchange = () => this.#time.reportValidity() && this.#goTo(BigInt(this.#time.value.replace(/\D/g, '')));
    const unit = h('label', {title: 'Count time in evaluations of the model'}, this.#evaluations, ' each evaluation');
    const title = h('div.row', h('h2', 'Waveform'), this.#note, test.can_replay && unit);
    this.element = h('section.card', {id: 'wave', onkeydown: (event) => this.#press(event)}, title, this.#body);
    if (!test.can_replay) fill(this.#body, h('p.faint', `It can be made once the ${test.verbs.includes('cancel') ? 'test' : 'run'} has ended.`));
    else if (test.verdict === 'failed' || test.verdict === 'timeout') this.#load();
    else fill(this.#body, h('div', h('button', {onclick: () => this.#load()}, 'Replay its last cycles')));
  }

  get #flags() {
    return `${this.test.run.run} --task ${this.test.word}${this.#evaluations.checked ? ' --evaluations' : ''}`;
  }

  #waveCommand() {
    return command(`tine wave ${this.#flags}${this.#to === 'end' ? '' : ` --to ${this.#to}`} -o wave.fst`);
  }

  async #load(to = 'end') {
    this.#to = to;
    this.#loading.abort();
    const {signal} = (this.#loading = new AbortController());
    const began = performance.now();
    const showState = (state) => {
      const doing = state === 'waiting' ? 'Waiting for other waveforms to be made' : 'Replaying its cycles';
      fill(this.#body, h('p.faint', `${doing}: ${Math.round((performance.now() - began) / 1000)} s`), h('progress'));
    };
    const selected = this.#plot?.selected?.name;
    this.#plot = null;
    fill(this.#note);
    showState('making');
    try {
      const unit = this.#evaluations.checked ? 'evaluations' : 'time';
      const data = await WaveData.load(`wave/${this.test.run.run}/${this.test.task}/${unit}/${to}`, signal, showState);
      const same = this.#shown.flatMap(({name}) => data.signals.find((other) => other.name === name) ?? []);
      await data.fetchValues(same);
      this.#shown = same.length > 0 ? same : await data.suggest(this.test.reason ?? '').catch(() => []);
      signal.throwIfAborted();
      this.#present(data, selected, signal);
    } catch (error) {
      if (signal.aborted) return;
      // As for a bench that never advances its time.
      if (error.message.includes('--evaluations') && !this.#evaluations.checked) return this.#evaluations.click();
      if (error.message.includes('give a time')) return this.#askForTime();
      const instead = error.message.includes('`tine wave` has no such limit') && this.#waveCommand();
      const again = h('button', {onclick: () => this.#load()}, to === 'end' ? 'Try again' : 'Back to the end');
      fill(this.#body, h('p', `There is no waveform: ${error.message.trim()}`), h('div.row', again, instead));
    }
  }

  // A test that never ended has no last cycles.
  #askForTime() {
    this.#time.value = '';
    const label = h('label', 'It did not end in the run, and may never. Replay the cycles up to time ', this.#time);
    fill(this.#body, h('div.row', label));
  }

  #present(data, selected, signal) {
    this.#data = data;
    const plot = (this.#plot = new WavePlot(data, () => this.#showCursor(), signal));
    const button = (label, title, onclick) => h('button', {title, onclick}, label);
    const unit = this.#evaluations.checked ? 'evaluations' : this.test.clock ? `cycles of ${this.test.clock}` : `steps of ${stepOfTime(data.exponent)}`;
    fill(this.#note, `From ${count(data.from)} to ${count(data.timeAt(data.length))}, in ${unit}. Values are in hexadecimal.`);
    fill(this.#trouble, data.message);
    const tools = h(
      'div.row',
      h('label', 'Cursor ', this.#time),
      button('←', "The selected signal's last change (left arrow)", () => plot.step(-1)),
      button('→', "The selected signal's next change (right arrow)", () => plot.step(1)),
      button('Zoom in', 'Or +, a drag, or Ctrl and the wheel', () => plot.zoom(2)),
      button('Zoom out', 'Or -', () => plot.zoom(0.5)),
      button('Fit', 'All of this waveform', () => plot.zoom(0)),
      this.#to !== 'end' && button('Back to the end', "The test's last cycles", () => this.#load()),
      h('span.rest'),
      button('Save .fst', 'With every signal, for GTKWave', () => this.#save()),
    );
    fill(this.#body, h('div.waves', this.#search, tools, this.#found, h('div.traces', this.#rows, plot.element)), this.#commands, this.#trouble);
    this.#show(this.#shown, this.#shown.find(({name}) => name === selected));
    plot.zoomToLastChanges();
  }

  #goTo(time) {
    if (!this.#plot) return void this.#load(time);
    const offset = Number(time - this.#data.from);
    const hasMore = this.#to !== 'end' || this.#data.message.includes('it went on after that');
    if (offset < 0 || (offset > this.#data.length && hasMore)) this.#load(time);
    else this.#plot?.moveCursor(offset);
  }

  #press(event) {
    const plot = this.#plot;
    const actions = {ArrowLeft: () => plot.step(-1), ArrowRight: () => plot.step(1), '+': () => plot.zoom(2), '-': () => plot.zoom(0.5)};
    if (!plot || !actions[event.key] || event.target.matches('input') || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    actions[event.key]();
  }

  // Says why, if `work` fails, and returns whether it is still this waveform's turn.
  async #attempt(work) {
    const {signal} = this.#loading;
    const trouble = await work.then(() => null, (error) => error.message);
    if (!signal.aborted) fill(this.#trouble, trouble ?? this.#data.message);
    return !signal.aborted && trouble === null;
  }

  async #save() {
    const link = h('a', {href: `api/${this.#data.path}/file`, download: `${this.test.word}.fst`});
    if (await this.#attempt(this.#data.ask('/changes/0'))) link.click(); // So it has been kept, or made again.
  }

  async #add(signals) {
    if (!(await this.#attempt(this.#data.fetchValues(signals)))) return;
    const all = [...new Set([...this.#shown, ...signals])];
    if (all.length > MOST_ROWS) fill(this.#trouble, `The page shows up to ${MOST_ROWS} signals. Remove some, or save the file.`);
    this.#show(all.slice(0, MOST_ROWS), signals[0]);
  }

  #show(signals, selected = this.#plot.selected) {
    this.#shown = signals;
    const row = (signal) => h(
      'div.signal',
      h('button.remove', {title: 'Remove', onclick: () => this.#show(signals.filter((other) => other !== signal))}, '×'),
      h('button.name', {title: signal.name, onclick: () => this.#plot.show(signals, signal)}, nameOf(signal)),
      h('span.value'),
    );
    fill(this.#rows, h('div', signals.length > 0 && h('a', {onclick: () => this.#show([])}, 'Remove all')), signals.map(row));
    this.#plot.show(signals, selected);
    this.#showFound();
  }

  #showFound() {
    const found = this.#data.search(this.#search.value);
    const entry = (signal) => h(
      'button.name',
      {title: signal.name, ariaPressed: this.#shown.includes(signal), onclick: () => this.#add([signal])},
      nameOf(signal),
      h('span.faint', signal.bits === 1 ? '' : signal.bits || 'real'),
    );
    const addAll = found.length > 1 && found.length <= MOST_FOUND && h('a', {onclick: () => this.#add(found)}, 'Add all');
    const total = `${found.length > MOST_FOUND ? `${MOST_FOUND} of ` : ''}${counted(found.length, 'signal')}`;
    const why = found.length === 0 && h('p.faint', 'Verilator removes most wires, unless it is given --trace.');
    fill(this.#found, h('div.row', h('span.faint.rest', total), addAll), why, found.slice(0, MOST_FOUND).map(entry));
  }

  #showCursor() {
    const {cursor, selected} = this.#plot;
    const time = this.#data.timeAt(cursor);
    this.#time.value = count(time);
    this.#rows.querySelectorAll('.signal').forEach((row, i) => {
      row.ariaCurrent = this.#shown[i] === selected;
      row.lastChild.title = row.lastChild.textContent = valueAt(this.#shown[i], cursor);
    });
    const where = `${this.#flags} --time ${time}`;
    const aboutSignal = (verb) => command(`tine ${verb} ${where} ${forShell(selected.name)}`);
    const hint = h('span.faint', 'Click a signal for the command that finds the line that set it.');
    const others = [command(`tine debug ${where}`), this.#waveCommand()];
    fill(this.#commands, selected && ['blame', 'peek'].map(aboutSignal), others, !selected && hint);
  }
}
