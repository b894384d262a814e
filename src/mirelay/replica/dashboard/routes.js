// Maps the URL's fragment, or a search, to a page. Only matched digits reach a request's path.

import * as details from "./details.js";
import { createHomePage } from "./home.js";

// Eight or more digits are an account id, even if all are decimal.
const ROUTES = [
  [/^$/, () => "network", createHomePage],
  [/^turns(\?before=\d+)?$/, (cursor = "") => `turns${cursor}`, details.createTurnListPage],
  [
    /^(?:accounts\/)?([0-9a-f]{64})(\?before=\d+)?$/,
    (id, cursor = "") => `accounts/${id}${cursor}`,
    details.createAccountPage,
  ],
  [/^(?:accounts\/|matches\/)?([0-9a-f]{8,63})$/, (prefix) => `matches/${prefix}`, details.createMatchesPage],
  [/^(?:turns\/|turn\s*)?(\d+)$/, (id) => `turns/${id}`, details.createTurnPage],
  [/^(?:versions\/|version\s*|v)(\d+)$/, (version) => `versions/${version}`, details.createVersionPage],
];

export function isSearch(route) {
  return route?.createPage === details.createMatchesPage;
}

export function findRoute(text) {
  for (const [pattern, getPath, createPage] of ROUTES) {
    const match = pattern.exec(text.trim().toLowerCase());
    if (match) return { path: getPath(...match.slice(1)), createPage };
  }
  return null;
}
