// The combinations of earlier faults that predict one bug.

import { describeTree, listBugs, readCauses } from "../api.js";
import { badges, bugText } from "../bugs/bug-row.js";
import { causeCard, causeClass } from "../bugs/cause-card.js";
import { compareBugs } from "../bugs/comparison.js";
import { count, h, number, put, visible } from "../dom.js";
import { splitKinds } from "../filter.js";
import { bugChoice, bugsLink, changedLink, go, pathLink, treeLink } from "../links.js";
import {
  ALL_CRASHES,
  asFailures,
  bugKinds,
  byInterest,
  kindClass,
  soundsLikePass,
  spelledOut,
  wordsFor,
} from "../parts/kinds.js";
import { emptyState, loadInto, sameCommand, unknownKindNotices, waiting } from "../parts/notices.js";

const CHIPS = 12;

export async function causesView(root, route, signal) {
  const { tree, signature } = route;
  root.append(waiting("Opening the bug…"));
  const { kinds: chosen, against } = bugChoice(tree);
  const description = await describeTree(tree, signal);
  const kinds = bugKinds(description, chosen);
  const among = ({ bugs }) => bugs.find((bug) => bug.signature === signature);
  const bug = among(await compareBugs(tree, { kinds, against }, signal));
  if (bug?.count > 0)
    return showCauses(root, route, { tree, description, bug, against: bug.isUncompared ? null : against }, signal);
  if (!bug || !against)
    return put(root, emptyState("No such bug", h("a", { href: bugsLink(tree) }, "See this tree's bugs")));

  // The comparison has grouped both trees by this one's rules. The earlier tree may have others.
  const [earlier, own] = await Promise.all([describeTree(against, signal), listBugs(against, { kinds }, signal)]);
  if (among(own)?.count > 0) {
    const there = { ...among(own), trend: bug.trend };
    return showCauses(root, route, { tree: against, description: earlier, bug: there, against: null }, signal);
  }
  const itsBugs = h("a", { href: bugsLink(against, { kinds, against: tree }) }, `See the bugs of ${against}`);
  const why = "That tree groups its crashes by other rules, so the bug has another text there. ";
  const facts = [h("code", { title: "Its signature" }, signature), badges(bug)];
  put(root, head(bug, facts), emptyState(`Only ${against} has this bug`, why, itsBugs));
}

/** `tree` is the one that has the bug. It is not the route's if the bug is gone. */
function showCauses(root, route, { tree, description, bug, against }, signal) {
  const { signature, filter, params } = route;
  const named = bugKinds(description, filter.kinds);
  const kinds = spelledOut(description, named);
  const words = wordsFor(kinds);
  const { pruned, meanings } = description;
  const faults = meanings.fault.includes("fault") ? ["fault"] : meanings.fault;
  // A pruned tree has stored the causes only among `fault`, and against no other tree.
  const isChosen = params.has("of") && !pruned;
  const of = (isChosen ? splitKinds(params.get("of")) : faults).filter((kind) => !filter.kinds.includes(kind));
  const isGuessed = !isChosen && !of.includes("fault");
  const query = { kinds: named, of: isGuessed ? ["@fault"] : of, against: pruned ? null : against };

  const results = h("div", { class: "causes" });
  const shortest = { crash: asFailures(filter.kinds) };
  const amount = words.counted(bug.count) + (tree === route.tree ? "" : ` in ${tree}`);
  const facts = [
    h("a", { href: treeLink(tree, { kinds, signature, bug_kinds: named }) }, amount),
    Boolean(bug.shallowest) &&
      h(
        "a",
        { id: "shortest", href: pathLink(tree, bug.shallowest, shortest) },
        `the shortest has ${count(bug.shallowest_depth, "step")}`,
      ),
    h("code", { title: "Its signature" }, signature),
    badges(bug),
  ];
  put(root, head(bug, facts), pruned ? storedNotice(of) : kindChoice(description, { kinds, of }), results);
  if (of.length === 0)
    return put(results, emptyState("No kind of event is named like a fault", "Choose the kinds that may cause it."));
  if (isGuessed || String(named) === ALL_CRASHES)
    results.before(sameCommand([...kinds, ...of], ["causes", tree, signature], query));
  loadInto(results, `Comparing its ${words.many} with the other runs…`, async () => {
    const found = await readCauses(tree, signature, query, signal);
    const pathTo = ({ example, example_events }) => {
      const cause = example_events.map((event) => event.depth);
      return pathLink(tree, example, { ...shortest, kinds: [...of, ...kinds], cause, at: cause[0] });
    };
    const ofShortest = found.causes.find((cause) => cause.example && cause.example_depth === bug.shallowest_depth);
    if (ofShortest) root.querySelector("#shortest").href = pathTo(ofShortest);
    const cards = found.causes.map((cause, at) => causeCard(cause, at, found.sampled, pathTo, words));
    // The server adds `crash` to all crashes, whether or not the tree has that kind.
    const unknown = Object.entries(found.unknown_kinds ?? {}).filter(([kind]) => [...of, ...filter.kinds].includes(kind));
    const answer = cards.length > 0 ? [shares(found, words), cards] : noCause(found, words);
    put(results, unknownKindNotices(Object.fromEntries(unknown), { of }), answer);
  });
}

const head = (bug, facts) =>
  h("header", { class: "bug-head" }, h("h1", {}, bugText(bug)), h("div", { class: "facts" }, facts));

const storedNotice = (of) =>
  of.includes("fault") &&
  h("p", { class: "muted" }, "These causes were found before the tree was pruned, among its events of the kind fault.");

function kindChoice({ events_by_kind }, { kinds, of }) {
  const others = byInterest(Object.entries(events_by_kind)).map(([kind]) => kind);
  const offered = others.filter((kind) => !kinds.includes(kind) && !soundsLikePass(kind)).slice(0, CHIPS);
  const chip = (kind) => {
    const chosen = of.includes(kind) ? of.filter((name) => name !== kind) : [...of, kind];
    const attributes = {
      id: `chip-${encodeURIComponent(kind)}`,
      class: `chip ${kindClass(kind)}`,
      "aria-pressed": String(of.includes(kind)),
      onclick: () => go(changedLink({ of: chosen })),
    };
    return h("button", attributes, h("span", {}, visible(kind)));
  };
  const chips = [...new Set([...offered, ...of])].map(chip);
  return h("div", { class: "chips" }, h("span", { class: "muted" }, "Causes are sought among"), chips);
}

/** One bar for all the sampled crashes, divided among their causes. */
function shares({ causes, unexplained, sampled, total }, { counted }) {
  const part = (name, amount, hue) => {
    const element = h("span", { class: hue, title: `${name}: ${counted(amount)}` }, name);
    element.style.flexGrow = amount;
    return amount > 0 && element;
  };
  const parts = causes.map((cause, at) => part(`Cause ${at + 1}`, cause.crashes, causeClass(at)));
  const examined = sampled < total ? `a sample of ${counted(sampled)}` : counted(sampled);
  return h(
    "figure",
    { class: "shares" },
    h("div", {}, parts, part("Unexplained", unexplained, "hue-log")),
    h("figcaption", {}, `Of ${examined}, ${number(unexplained)} unexplained. A cause is an association, and no proof.`),
  );
}

function noCause({ sampled }, words) {
  return emptyState(
    "The data shows no cause",
    `No faults come before its ${words.counted(sampled)} more often than chance allows. `,
    `The ${words.many} that fork from one run count as one, so more runs may show a cause.`,
  );
}
