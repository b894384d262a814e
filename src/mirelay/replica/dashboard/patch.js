// Updates the document in place, so that a refresh keeps the focus, selection and scroll offsets.

function getKey(node) {
  return JSON.stringify([node.nodeName, node.id, node.dataset?.key]);
}

function patchNode(node, target) {
  if (node instanceof HTMLDetailsElement) target.open = node.open; // The user sets it.
  if (node.isEqualNode(target)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = target.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!target.hasAttribute(name) && name !== "tabindex") node.removeAttribute(name);
  }
  for (const { name, value } of target.attributes) node.setAttribute(name, value);
  patchChildren(node, [...target.childNodes]);
}

// Moving a node would blur it, so obsolete nodes are removed before new ones are inserted.
export function patchChildren(parent, targets) {
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const matches = targets.map((target) => unmatched.get(getKey(target))?.shift());
  for (const node of [...unmatched.values()].flat()) node.remove();
  targets.forEach((target, index) => {
    const [node, current] = [matches[index] ?? target, parent.childNodes[index] ?? null];
    if (node !== current) parent.insertBefore(node, current);
    if (node !== target) patchNode(node, target);
  });
}
