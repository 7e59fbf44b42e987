const refreshMs = 1000, patienceMs = 3000;
const find = document.querySelector("input");
let latest = 0; // Counts refreshes, so that a slow one cannot undo a later one.

// update makes a node like a fresh one, and keeps the nodes that need not change. Replacing them
// all would swallow a click that spans a refresh, and drop the focus and any selected text.
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || !old.attributes) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  const olds = [...old.childNodes], freshes = [...fresh.childNodes];
  freshes.forEach((child, i) => olds[i] ? update(olds[i], child) : old.append(child));
  olds.slice(freshes.length).forEach(child => child.remove());
}

async function refresh() {
  const ours = ++latest;
  let fresh;
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(patienceMs) });
    if (response.ok) fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  } catch {}
  if (ours !== latest) return;
  document.getElementById("lost").hidden = Boolean(fresh);
  document.title = fresh?.title ?? "No answer · tso";
  for (const part of fresh?.querySelectorAll("[data-live]") ?? []) update(document.getElementById(part.id), part);
}

find.form.onsubmit = event => event.preventDefault();
find.form.oninput = ({ target }) => {
  const query = new URLSearchParams(location.search);
  if (target === find) for (const name of ["tenant", "group", "server", "events"]) query.delete(name);
  target.value ? query.set(target.name, target.value) : query.delete(target.name);
  history.replaceState(null, "", query.size ? "?" + query : location.pathname);
  refresh();
};
onkeydown = event => {
  if (event.key !== "/" || find.form.contains(event.target)) return;
  event.preventDefault();
  find.select();
};

(async () => {
  for (;;) {
    await new Promise(resolve => setTimeout(resolve, refreshMs));
    await refresh();
  }
})();
