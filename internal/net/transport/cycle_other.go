//go:build !linux

package transport

// startReaders reads the one socket that all datagrams share. Grants arrive there too, so it is never left unread.
func (e *Endpoint) startReaders() {
	for _, socket := range e.udp {
		go e.readDatagrams(socket)
	}
}
