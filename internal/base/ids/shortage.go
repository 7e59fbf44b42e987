package ids

// Shortage is something that a process has run out of, so that it closes connections.
type Shortage uint8

// The shortages. Shortages is their number.
const (
	ShortOfFiles Shortage = iota
	ShortOfMemory
	ShortOfHandshakes // Of time for them, or of room for the connections that wait to be authenticated.
	Shortages
)

// A kernel's losses of datagrams, and a server's trouble with its file, are reported as shortages are. Older releases ignore them.
// Shortcomings is the number of all.
const (
	SocketsOverflow = Shortages + iota
	SendsRefused
	FileUnsaved
	Shortcomings
)

func (s Shortage) String() string { return [...]string{"files", "memory", "handshake time"}[s] }

// Cure tells an operator what to do about the shortage.
func (s Shortage) Cure() string {
	return [...]string{
		"Raise the limit on open files to 32,768 or, if it is that already, spread the clients over more servers or use `tso agent`.",
		"Raise --client-memory, spread the clients over more servers, or use `tso agent`.",
		"Give it more CPU, start clients in waves, and have them keep their connections; its log names the address that loses the most.",
	}[s]
}
