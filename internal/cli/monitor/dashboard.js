// Updates the page in place, which keeps the scroll positions, the focus and the selection.

const REFRESH_INTERVAL_MS = 1000

/**
 * Makes current equal to next, and replaces only the nodes that differ. Selected text is not changed.
 * @param {Node} current
 * @param {Node} next
 */
function updateNode(current, next) {
  if (current.isEqualNode(next)) return
  if (current.childNodes.length === next.childNodes.length && current.cloneNode().isEqualNode(next.cloneNode())) {
    current.childNodes.forEach((child, index) => updateNode(child, next.childNodes[index]))
  } else if (getSelection()?.isCollapsed || !getSelection()?.containsNode(current, true)) {
    current.parentNode?.replaceChild(next.cloneNode(true), current)
  }
}

async function refreshPage() {
  const response = await fetch('/', { signal: AbortSignal.timeout(10 * REFRESH_INTERVAL_MS) })
  const current = document.querySelector('main')
  const next = new DOMParser().parseFromString(await response.text(), 'text/html').querySelector('main')
  if (!current || !next) throw new Error(`the dashboard answered with status ${response.status}`)
  updateNode(current, next)
}

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS))
  const isRefreshed = await refreshPage().then(() => true, () => false)
  document.querySelector('#offline')?.toggleAttribute('hidden', isRefreshed)
}

export {}
