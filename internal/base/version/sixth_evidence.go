package version

// AskedFiles spares a server from repeating what its files say, since every member asks for that.
const AskedFiles = Sixth
