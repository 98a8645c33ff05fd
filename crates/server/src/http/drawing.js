// What both halves of the page share. Whatever comes from a node is set as text, never as markup.

export const count = (value) => Math.round(value).toLocaleString("en");
export const percent = (value) => `${Math.round(value * 100)}%`;
export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${(value / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function parent(tag, children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

// Children that have not changed stay, so that selected text stays selected.
function fill(target, children) {
  while (target.children.length > children.length) target.lastChild.remove();
  children.forEach((child, at) => {
    const shown = target.children[at];
    if (!shown) target.append(child);
    else if (shown.children.length) fill(shown, [...child.children]);
    else if (!shown.isEqualNode(child)) shown.replaceWith(child);
  });
}

export const show = (selector, children) => fill(document.querySelector(selector), children);
export const row = (...cells) => parent("tr", cells.map(([text, className]) => element("td", text, className)));

export const showFigures = (selector, figures) =>
  show(selector, Object.entries(figures).map(([name, value]) => parent("div", [element("dt", name), element("dd", value)])));
export const say = (selector, textContent, className = "") => Object.assign(document.querySelector(selector), { textContent, className });

// Asks for a route once a second, for ever. `draw` gets the answer, or nothing if there is none.
export async function follow(route, patienceMs, draw) {
  for (;;) {
    const asking = fetch(route, { cache: "no-store", signal: AbortSignal.timeout(patienceMs) });
    draw(await asking.then((answer) => (answer.ok ? answer.json() : undefined)).catch(() => undefined));
    await new Promise((resume) => setTimeout(resume, 1000));
  }
}
