// Lists that load one page at a time, and actions that run inside one of their entries.

import { createButton, createElement } from "./dom.js";
import { describeError } from "./forms.js";

const POLL_INTERVAL_MS = 3000;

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
 *
 * A list that is empty, or whose page is `isReplaceable`, is filled again when `fetchVersion()` gives a new true value.
 * That avoids polling a route that writes an audit entry. The default suits the other routes.
 */
export function initializeListSection(id, emptyText, fetchPage, fetchVersion = async () => Symbol()) {
  const section = document.getElementById(id);
  const content = section.querySelector(".content");
  let latestLoad;
  /** `version` is undefined unless a poll has caused the load. */
  const loadList = async (version) => {
    const load = (latestLoad = Symbol());
    content.ariaBusy = String(!version);
    let result;
    try {
      const page = await fetchPage();
      result = page.entries.length ? createPagedList(page, fetchPage) : createElement("p", "note", page.emptyText ?? emptyText);
      if (!page.entries.length || page.isReplaceable) pollVersion(load, version);
    } catch (error) {
      result = createElement("p", error.code === "forbidden" ? "note" : "error", describeError(error));
      if (error.code !== "forbidden") pollVersion(load);
    }
    if (load !== latestLoad) return;
    content.ariaBusy = "false";
    // Replacing the same text would end the user's selection.
    if (!version || content.textContent !== result.textContent) content.replaceChildren(result);
  };
  const pollVersion = async (load, loadedVersion) => {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const version = document.hidden || load !== latestLoad ? loadedVersion : await fetchVersion().catch(() => loadedVersion);
    if (load !== latestLoad) return;
    if (version && version !== loadedVersion) loadList(version);
    else pollVersion(load, version);
  };
  const reloadList = () => loadList();
  section.querySelector(".refresh").addEventListener("click", reloadList);
  reloadList();
  return reloadList;
}

/** Returns `path` with those of `parameters` that have a value. */
export function addParameters(path, parameters) {
  return `${path}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}
