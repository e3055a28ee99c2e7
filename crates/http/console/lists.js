// Lists that load one page at a time, and actions that run inside one of their entries.

import { createButton, createElement } from "./dom.js";
import { describeError } from "./forms.js";

/**
 * Returns a list with the entries of `firstPage`. `fetchPage(after)` returns `{ entries, nextAfter }`.
 * A further page is appended, so the page neither scrolls nor loses the state of an entry.
 */
export function createPagedList(firstPage, fetchPage) {
  const list = createElement("div", "list");
  const error = createElement("p", "error");
  let nextAfter;
  const appendPage = (page) => {
    const hadFocus = document.activeElement === button;
    error.before(...page.entries);
    nextAfter = page.nextAfter;
    // The button moves out of view or disappears, and the keyboard's position would go with it.
    if (hadFocus && page.entries.length) {
      page.entries[0].tabIndex = -1;
      page.entries[0].focus({ preventScroll: true });
    }
    button.hidden = !nextAfter;
  };
  const button = createButton("Show more", () => runAction(button, error, async () => appendPage(await fetchPage(nextAfter))));
  list.append(error, button);
  appendPage(firstPage);
  return list;
}

/** Runs `action` unless `container` is busy with another one, and shows its failure in `error`. */
export async function runAction(container, error, action) {
  if (container.ariaBusy === "true") return;
  container.ariaBusy = "true";
  error.replaceChildren();
  try {
    await action();
  } catch (cause) {
    error.replaceChildren(describeError(cause));
  }
  container.ariaBusy = "false";
}

/**
 * Fills the list of the section `id`, now and at each click of its Refresh button. Returns the function that does it.
 * A page can have its own `emptyText`.
 */
export function initializeListSection(id, emptyText, fetchPage) {
  const section = document.getElementById(id);
  const content = section.querySelector(".content");
  let latestLoad;
  const loadList = async () => {
    const load = (latestLoad = Symbol());
    let result;
    try {
      const page = await fetchPage();
      result = page.entries.length ? createPagedList(page, fetchPage) : createElement("p", "note", page.emptyText ?? emptyText);
    } catch (error) {
      result = createElement("p", error.code === "forbidden" ? "note" : "error", describeError(error));
    }
    if (load === latestLoad) content.replaceChildren(result);
  };
  section.querySelector(".refresh").addEventListener("click", loadList);
  loadList();
  return loadList;
}

/** Returns `path` with those of `parameters` that have a value. */
export function addParameters(path, parameters) {
  return `${path}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}
