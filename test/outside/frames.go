package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// This file is a caller of the agent, written from agent-protocol.md alone.

type frame [32]byte

var (
	hello  = frame{0x89, 'T', 'S', 'O', '\r', '\n', '\r', '\n', 1}
	little = binary.LittleEndian
)

const reserveFrame, boundsFrame, nextAboveFrame, recentFrame, validateFrame = 1, 2, 3, 4, 5

func callFrame(kind byte, tenant, count uint64) frame {
	f := frame{kind}
	little.PutUint32(f[4:], uint32(count))
	little.PutUint64(f[16:], tenant)
	little.PutUint32(f[24:], 5000)
	return f
}

// A framer shares one connection to an agent among all its calls.
type framer struct {
	address string
	stray   func(frame) // Gets each answer to a call that was never made, or has been answered.

	mu      sync.Mutex
	conn    net.Conn
	lastID  uint64
	waiting map[uint64]chan frame // Those of conn.
}

func (l *load) framer(address string) *framer {
	return &framer{address: address, stray: func(f frame) {
		at := l.now()
		l.write(&call{Machine: l.Machine, Kind: byFrames, Due: at, Began: at, Asked: at, Done: at, Outcome: illegal, Note: fmt.Sprintf("stray %x", f)})
	}}
}

func (f *framer) exchange(ctx context.Context, request frame) (frame, error) {
	answered, err := f.send(request)
	if err != nil {
		return frame{}, err
	}
	select {
	case got, open := <-answered:
		if !open {
			return got, errStreamEnded
		}
		return got, nil
	case <-ctx.Done():
		return frame{}, ctx.Err()
	}
}

func (f *framer) send(request frame) (answered chan frame, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conn == nil {
		f.conn, err = net.Dial("tcp", f.address)
		if err != nil {
			return nil, err
		}
		f.waiting = map[uint64]chan frame{}
		f.conn.Write(hello[:]) // If this fails, so does the next.
		go f.receive(f.conn)
	}
	f.lastID++
	little.PutUint64(request[8:], f.lastID)
	f.waiting[f.lastID] = make(chan frame, 1)
	_, err = f.conn.Write(request[:])
	return f.waiting[f.lastID], err
}

func (f *framer) receive(conn net.Conn) {
	var got frame
	read := func() bool { _, err := io.ReadFull(conn, got[:]); return err == nil }
	for welcomed := read() && [8]byte(got[:]) == [8]byte(hello[:]); welcomed && read(); {
		id := little.Uint64(got[8:])
		f.mu.Lock()
		answered := f.waiting[id]
		delete(f.waiting, id)
		f.mu.Unlock()
		if answered == nil {
			f.stray(got)
			continue
		}
		answered <- got
	}
	conn.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, answered := range f.waiting {
		close(answered)
	}
	f.conn = nil
}

// reserve is an asker.
func (f *framer) reserve(ctx context.Context, _ string, tenant, count uint64) answer {
	request := callFrame(reserveFrame, tenant, count)
	got, err := f.exchange(ctx, request)
	if err != nil {
		return broken(ctx, err)
	}
	return got.answerTo(request)
}

func (f frame) answerTo(request frame) answer {
	a := answer{outcome: illegal, first: little.Uint64(f[16:]), err: fmt.Errorf("the frame %x", f)}
	said, known := map[byte]outcome{1: issued, 2: refused, 3: refused, 4: refused, 5: unknown, 7: rejected, 8: wrongCluster, 11: ahead}[f[1]]
	fits := said != ahead || request[0] != recentFrame
	if request[0] == reserveFrame {
		fits = said != ahead && little.Uint32(f[4:]) == little.Uint32(request[4:])
	}
	if retryable := f[2]&1 == 1; known && f[0] == request[0] && fits && retryable == (said == refused) {
		a.outcome = said
	}
	return a
}

// neglect is a faulty caller. It leaks connections, and fills some of them with calls whose answers it never reads.
func neglect(ctx context.Context, agent string) {
	for i := 0; i < 200 && ctx.Err() == nil; i++ {
		time.Sleep(50 * time.Millisecond)
		conn, err := net.Dial("tcp", agent)
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		_, err = conn.Write(hello[:])
		go func() {
			request := callFrame(reserveFrame, 40, 1)
			for id := uint64(1); err == nil && i%100 == 50; id++ {
				little.PutUint64(request[8:], id)
				_, err = conn.Write(request[:])
			}
		}()
	}
}

// keepBusy gives an agent 10,000 unrecorded calls a second, on 32 connections. A tenth are for tenants that do not exist.
func keepBusy(ctx context.Context, agent string, tenants uint64) {
	const connections, gap, stride = 32, 100 * time.Microsecond, 7919
	began := time.Now()
	for id := range uint64(connections) {
		conn := must(net.Dial("tcp", agent))
		context.AfterFunc(ctx, func() { conn.Close() })
		go io.Copy(io.Discard, conn)
		go func() {
			_, err := conn.Write(hello[:])
			for ; err == nil; time.Sleep(20 * time.Millisecond) {
				var requests []byte
				for ; time.Duration(id)*gap < time.Since(began); id += connections {
					request := callFrame(reserveFrame, 1+id*stride%(tenants+tenants/9), 1)
					little.PutUint64(request[8:], id)
					requests = append(requests, request[:]...)
				}
				_, err = conn.Write(requests)
			}
		}()
	}
}
