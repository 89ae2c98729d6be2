// Making elements and wording numbers. A string always becomes text, and never markup.

const SVG = "http://www.w3.org/2000/svg";

export const byId = (id) => document.getElementById(id);

/** An element from "tag.class.class", its attributes if any, and its children. */
export const html = (spec, ...rest) => build((tag) => document.createElement(tag), spec, rest);
export const svg = (spec, ...rest) => build((tag) => document.createElementNS(SVG, tag), spec, rest);

function build(create, spec, children) {
  const [tag, ...classes] = spec.split(".");
  const element = create(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
      else element.setAttribute(name, value);
    }
  }
  return fill(element, children);
}

/** Replaces an element's children. Arrays are flattened, and null and false left out. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/**
 * Like `fill`, but changes only what differs, so that the focus, the scrolling and a selection
 * outlive a refresh, and a screen reader hears only news. An element that stays keeps its listeners.
 */
export const redraw = (element, ...children) => match(element, html("div", children));

function match(shown, wanted) {
  const nodes = [...wanted.childNodes];
  while (shown.childNodes.length > nodes.length) shown.lastChild.remove();
  nodes.forEach((node, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (old.isEqualNode(node)) return;
    else if (old instanceof Text) old.data = node.data;
    else {
      for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) old.setAttribute(name, value);
      match(old, node);
    }
  });
}

/** What the keyboard must reach in order to scroll it. */
export const scrolling = (label, content) => html("div.scroll", { tabindex: 0, role: "group", "aria-label": label }, content);

export function table(label, headings, rows) {
  const row = (tag, cells) => html("tr", cells.map((cell) => html(tag, cell)));
  const body = html("tbody", rows.map((cells) => row("td", cells)));
  return scrolling(label, html("table", html("thead", row("th", headings)), body));
}

export const number = (value) => (value == null ? "–" : Math.round(value).toLocaleString("en"));
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const list = (items) => new Intl.ListFormat("en-GB").format(items.map(String));

/** Groups the digits of an amount, which is a string because it may not fit a double. */
export const money = (amount) => amount.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));

export function duration(ms) {
  if (ms == null) return "–";
  if (ms < 1_000) return `${number(ms)} ms`;
  if (ms < 120_000) return `${(ms / 1_000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return `${number(ms / 60_000)} min`;
}
