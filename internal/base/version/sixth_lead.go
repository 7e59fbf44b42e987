package version

// WrappedPD refuses timestamps to TiKV's client, unless it shows that it is wrapped or an operator admits it.
const WrappedPD = Sixth
