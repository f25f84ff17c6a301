// What the views are made of. Names, errors and text come from other people's programs, so all text enters the page as
// text nodes, by way of `h`. The server's policy makes the browser refuse anything else.

import {inFull} from './api.js';
import {count} from './format.js';

// h('td.number', {title: 'Tasks'}, 12). The properties are optional; children that are null or false are left out.
export function h(name, ...children) {
  const [tag, ...classes] = name.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  return fill(element, ...children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export function styled(element, properties) {
  for (const [name, value] of Object.entries(properties)) element.style.setProperty(name, value);
  return element;
}

export const badge = (status, text = status) => h(`span.badge.${status}`, text);

export const tile = (label, value, status) => h(status ? `div.tile.${status}` : 'div.tile', label, h('b', value));

export const titled = (text) => h('span', {title: text}, text);

export const runLink = (run) => h('a.mono', {href: `#run/${run.run}`}, run.run);

export const testLink = (run, test) => h('a.mono', {href: `#test/${run}/${test.task}`, title: test.name}, test.name);

// `shares` are pairs of a status and its part of `whole`.
export function meter(whole, shares) {
  const part = ([status, share]) => styled(h(`span.${status}`), {width: `${(100 * share) / Math.max(whole, 1)}%`});
  return h('div.meter', shares.map(part));
}

export function command(text) {
  if (!text) return null;
  const button = h('button.command', {title: `Click to copy: ${inFull(text)}`}, text);
  button.onclick = async () => {
    await navigator.clipboard.writeText(inFull(text));
    button.classList.add('copied');
    setTimeout(() => button.classList.remove('copied'), 1500);
  };
  return button;
}

// Each column is [heading, what a row shows there, and perhaps a class].
export function table(columns, rows) {
  const cell = (tag, kind, content) => h(kind ? `${tag}.${kind}` : tag, content);
  const line = (row) => h('tr', columns.map(([, show, kind]) => cell('td', kind, show(row))));
  const headings = h('tr', columns.map(([heading, , kind]) => cell('th', kind, heading)));
  return h('div.scroll', h('table', h('thead', headings), h('tbody', rows.map(line))));
}

// Nothing, if there is only one page.
export function pager(skip, size, total, go) {
  const button = (label, to) => h('button', {disabled: to === skip, onclick: () => go(to)}, label);
  const last = Math.floor((total - 1) / size) * size;
  return total > size && h(
    'div.row.pager',
    `${count(skip + 1)} to ${count(Math.min(skip + size, total))} of ${count(total)}`,
    button('First', 0),
    button('Previous', Math.max(skip - size, 0)),
    button('Next', Math.min(skip + size, last)),
    button('Last', last),
  );
}

// A table that stays on its page when its rows are replaced.
export class PagedTable {
  element = h('div');
  #skip = 0;

  constructor(columns, size) {
    Object.assign(this, {columns, size});
  }

  show(rows, skip = this.#skip) {
    this.#skip = skip < rows.length ? skip : 0;
    const page = rows.slice(this.#skip, this.#skip + this.size);
    const pages = pager(this.#skip, this.size, rows.length, (to) => this.show(rows, to));
    return fill(this.element, rows.length ? table(this.columns, page) : h('p.faint', 'There are none.'), pages);
  }
}
