package transport

// Overflows returns how many datagrams the kernel has dropped because one of the port's sockets was full.
func (e *Endpoint) Overflows() (count uint64) {
	for _, socket := range e.udp {
		count += uint64(socket.Overflows())
	}
	return count
}

// ShortBuffer returns the size of each UDP socket's queue, if the kernel has allowed less than was asked for.
func (e *Endpoint) ShortBuffer() (bytes int, short bool) { return e.udp[0].ShortBuffer() }
