package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// The IP that a peer was heard from may be that of a NAT or a proxy, and lead to another member's port, or to this process's
// own. So at such an address the answerer must name itself as that very peer: by its certificate, or without TLS in a frame.

// askName is the serial of an empty frame that asks the other end for its name. The answer is an empty frame from it. Release
// 0.1.0 ignores the question, and so is reached only where DNS says.
const askName = 0

// dialing returns the TLS configuration for one of a peer's addresses.
func (e *Endpoint) dialing(protocol, peer, candidate string) *tls.Config {
	config := e.dialingByName(protocol, peer)
	if !e.names.Lists(peer, candidate) {
		requireOwnName(config, peer, candidate)
	}
	return config
}

func (e *Endpoint) dialingByName(protocol, peer string) *tls.Config {
	config := e.credentials.Dialing(peer, trust.Process)
	config.NextProtos = []string{protocol, trust.ProcessHint}
	if e.keyring.OfMember() {
		config.NextProtos = append(config.NextProtos, memberHint)
	}
	return config
}

func requireOwnName(config *tls.Config, peer, candidate string) {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		answerer, err := trust.Describe(state.PeerCertificates[0])
		if err != nil {
			return err
		}
		return checkAnswerer(peer, candidate, answerer.Name)
	}
}

// greet checks who has answered a connection without TLS.
func (e *Endpoint) greet(ctx context.Context, peer, candidate string, conn net.Conn) error {
	if e.names.Lists(peer, candidate) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write(appendFlaggedHead(nil, e.advertise, askName, nil, 0)); err != nil {
		return err
	}
	frame, err := readFrame(bufio.NewReader(io.LimitReader(conn, maxWriteBytes)))
	if err != nil {
		return fmt.Errorf("whoever is at %s has not said its name: %w", candidate, err)
	}
	answerer, _, err := decodeFrame(frame)
	if err != nil {
		return err
	}
	return checkAnswerer(peer, candidate, string(answerer))
}

func checkAnswerer(peer, candidate, answerer string) error {
	if answerer != peer {
		return fmt.Errorf("its connections come from the IP of %s, but %.128s answers there", candidate, answerer)
	}
	return nil
}

func asksName(frame, payload []byte) bool {
	return len(payload) == 0 && binary.BigEndian.Uint64(frame[serialAt:]) == askName
}

func (e *Endpoint) sayName(conn net.Conn) error {
	_ = conn.SetWriteDeadline(time.Now().Add(stallTimeout)) // If this fails, so does the write.
	_, err := conn.Write(appendFlaggedHead(nil, e.advertise, nextSerial(), nil, 0))
	return err
}
