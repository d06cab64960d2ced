// The calls that the page makes. Ids stay strings throughout: they do not fit in a JavaScript number.

import { sum } from "./dom.js";
import { filterValues, isFiltered, withDigest } from "./filter.js";
import { REPLY_BYTES, request } from "./request.js";

const get = async (...call) => (await request(...call)).body;

export const listTrees = async (signal) => (await get("", {}, signal)).trees;

/** By kind. Only its name counts, so this holds for every tree. */
const meanings = new Map();

/** "crash", "pass", "fault" or null. It knows every kind that these calls have returned. */
export const meaningOf = (kind) => meanings.get(kind) ?? null;

function noteMeanings(asked, found) {
  if (!found.truncated) for (const kind of asked) meanings.set(kind, meaningOf(kind));
  for (const meaning of ["crash", "pass", "fault"]) for (const kind of found[meaning]) meanings.set(kind, meaning);
}

async function learnMeanings(tree, kinds, signal) {
  const unknown = [...new Set(kinds)].filter((kind) => !meanings.has(kind));
  for (const kinds of unknown.length > 0 ? fittingLists(unknown) : [])
    noteMeanings(kinds, await get(`/${tree}/kinds/meanings`, { kinds }, signal));
}

async function withMeanings(tree, reply, signal) {
  const kinds = reply.nodes.flatMap((node) => node.events.map((event) => event.kind));
  await learnMeanings(tree, kinds, signal);
  return reply;
}

/** With the `meanings` of the tree's kinds, which are read again only if it may have others. */
async function readDescription(tree, signal) {
  const stateOf = ({ events_by_kind, kinds_truncated, nodes, pruned }) =>
    JSON.stringify([kinds_truncated ? nodes : Object.keys(events_by_kind), pruned]);
  const description = await get(`/${tree}`, {}, signal);
  const last = descriptions.get(tree);
  if (last && stateOf(last) === stateOf(description)) return { ...description, meanings: last.meanings };
  const found = await get(`/${tree}/kinds/meanings`, {}, signal);
  noteMeanings(Object.keys(description.events_by_kind), found);
  return { ...description, meanings: found };
}

const descriptions = new Map();
/** The parts of one view, which share a signal, also share a request that is on its way. */
const describing = new WeakMap();

export function describeTree(tree, signal) {
  const requests = describing.get(signal) ?? describing.set(signal, new Map()).get(signal);
  const describe = async () => descriptions.set(tree, await readDescription(tree, signal)).get(tree);
  if (!requests.has(tree))
    requests.set(
      tree,
      describe().finally(() => requests.delete(tree)),
    );
  return requests.get(tree);
}

/** What `describeTree` gave last, to draw with until it has answered again. */
export const lastDescription = (tree) => descriptions.get(tree);

/** For when a name has lost its tree, or has another. */
export const forgetDescriptions = () => descriptions.clear();

/** What tells the tree from others that have had its name, or null if there is none. */
export async function readIncarnation(tree, signal) {
  try {
    return (await get(`/${tree}/incarnation`, {}, signal)).incarnation;
  } catch (error) {
    if (error.code === "unknown_tree") return null;
    throw error;
  }
}

/** The server takes 32 KiB of address and headers, and a pattern may need 12 of them. */
const KINDS_BYTES = 18_000;

/** `kinds` in lists that each fit a request. There is at least one. */
function fittingLists(kinds) {
  const lists = [[]];
  let bytes = 0;
  for (const kind of kinds) {
    const size = String(new URLSearchParams({ "": `${kind},` })).length;
    if (bytes + size > KINDS_BYTES) {
      lists.push([]);
      bytes = 0;
    }
    lists.at(-1).push(kind);
    bytes += size;
  }
  return lists;
}

/** `paging` may have `limit`, `cursor`, `since` and `until`. Kinds that are too many to send are picked out here. */
export async function searchEvents(tree, filter, paging, signal, mostBytes) {
  const picked = fittingLists(filter.kinds).length > 1 ? new Set(filter.kinds) : null;
  const query = { ...filterValues(filter), digest: null, ...(picked && { kinds: null }), ...paging };
  const page = await get(`/${tree}/events`, query, signal, { mostBytes });
  const wanted = (events) => withDigest(events, filter).filter(({ kind }) => picked?.has(kind) ?? true);
  const nodes = page.nodes.map((node) => ({ ...node, events: wanted(node.events) }));
  return withMeanings(tree, { ...page, nodes: nodes.filter((node) => node.events.length > 0) }, signal);
}

export async function countEvents(tree, filter, grouping, signal) {
  const replies = [];
  for (const kinds of fittingLists(filter.kinds)) {
    const query = { ...filterValues({ ...filter, kinds }), digest: null, ...grouping };
    replies.push(await get(`/${tree}/counts`, query, signal));
  }
  const groups = replies.flatMap((reply) => withDigest(reply.groups, filter));
  await learnMeanings(tree, groups.map((group) => group.kind), signal);
  return {
    groups: groups.sort((a, b) => b.count - a.count),
    total: sum(groups.map((group) => group.count)),
    unknown_kinds: Object.assign({}, ...replies.map((reply) => reply.unknown_kinds)),
  };
}

/** The server's default is the command line's. */
const orDefault = (kinds) => (kinds.length > 0 ? kinds : null);

export function listBugs(tree, { kinds, against, hide }, signal) {
  return get(`/${tree}/bugs`, { kinds: orDefault(kinds), against, hide }, signal);
}

export function readCauses(tree, signature, { kinds, of, against }, signal) {
  const query = { kinds: orDefault(kinds), of: orDefault(of), against };
  return get(`/${tree}/bugs/${signature}/causes`, query, signal);
}

export async function readChildren(tree, id, paging, signal) {
  return withMeanings(tree, await get(`/${tree}/nodes/${id}/children`, paging, signal), signal);
}

export function readOutcomes(tree, leaf, kinds, of, signal) {
  return get(`/${tree}/nodes/${leaf}/outcomes`, { kinds, of }, signal);
}

export const askSql = (tree, sql, signal) => get(`/${tree}/sql`, {}, signal, { sql, mostBytes: REPLY_BYTES });

export async function unknownKinds(tree, kinds, signal) {
  return (await get(`/${tree}/kinds`, { kinds }, signal)).unknown_kinds;
}

export function commonAncestor(tree, ids, signal) {
  return get(`/${tree}/common-ancestor`, { ids }, signal);
}

/** Part of a path, and the whole path's length. With a filter, only the nodes that match. */
export async function readPath(tree, leaf, filter, narrowing, signal, mostBytes = REPLY_BYTES) {
  const query = { ...filterValues(filter), nodes: isFiltered(filter) ? "matching" : null, ...narrowing };
  const { body, headers } = await request(`/${tree}/nodes/${leaf}/path`, query, signal, { mostBytes });
  await withMeanings(tree, body, signal);
  return { nodes: body.nodes, length: Number(headers.get("Rootline-Nodes")) };
}

export async function readNode(tree, id, signal) {
  return (await readPath(tree, id, {}, { last: 1 }, signal)).nodes[0];
}

export async function readNodes(tree, ids, signal) {
  const reply = await get(`/${tree}/paths`, { last: 1 }, signal, { json: { ids } });
  return (await withMeanings(tree, reply, signal)).nodes;
}

const outlines = new Map();
const KEPT_OUTLINES = 16;

/** A path's events counted by kind and depth. A path never changes, so the latest few are kept. */
export async function readOutline(tree, leaf, from_depth, filter, signal) {
  const query = { from_depth, ...filterValues(filter) };
  const name = JSON.stringify([tree, leaf, query]);
  if (!outlines.has(name)) {
    const outline = await get(`/${tree}/nodes/${leaf}/outline`, query, signal);
    await learnMeanings(tree, Object.keys(outline.events_by_kind), signal);
    outlines.set(name, outline);
    if (outlines.size > KEPT_OUTLINES) outlines.delete(outlines.keys().next().value);
  }
  return outlines.get(name);
}

/** The nodes that `text` names, as a key or as an id. Space around it counts only if a key has it. */
export async function findNodes(tree, text, signal) {
  let removal = null;
  const asId = async () => {
    if (!/^\d{1,20}$/.test(text) || BigInt(text) >= 2n ** 64n) return [];
    try {
      return [(await readPath(tree, text, {}, { last: 1, keys: "none" }, signal)).nodes[0].id];
    } catch (error) {
      if (error.code === "removed") removal = error;
      else if (error.code !== "unknown_node") throw error;
      return [];
    }
  };
  const [byId, byKey] = await Promise.all([asId(), get(`/${tree}/keys`, { key: text }, signal)]);
  const ids = [...new Set([...byId, ...byKey.ids])];
  const trimmed = text.trim();
  if (ids.length === 0 && trimmed && trimmed !== text) return findNodes(tree, trimmed, signal);
  if (ids.length === 0 && removal) throw removal;
  return { ids, thinned: byKey.thinned };
}
