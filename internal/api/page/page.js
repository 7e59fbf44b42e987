const refreshMs = 1000, patienceMs = 3000;
const tenant = document.querySelector("input");
let latest = 0; // Counts refreshes, so that a slow one cannot undo a later one.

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
  for (const part of fresh?.querySelectorAll("[data-live]") ?? []) {
    const old = document.getElementById(part.id), selection = getSelection();
    const copying = !selection.isCollapsed && old.contains(selection.anchorNode) && document.hasFocus();
    if (!copying && old.innerHTML !== part.innerHTML) old.replaceWith(part);
  }
}

tenant.form.onsubmit = event => event.preventDefault();
tenant.oninput = () => {
  history.replaceState(null, "", tenant.value ? "?tenant=" + encodeURIComponent(tenant.value) : location.pathname);
  refresh();
};

(async () => {
  for (;;) {
    await new Promise(resolve => setTimeout(resolve, refreshMs));
    await refresh();
  }
})();
