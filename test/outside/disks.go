package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the faults of disks.

// An image is the files of a data directory, by name.
type image map[string][]byte

func filesOf(m *machine) (files []os.FileInfo) {
	entries, _ := os.ReadDir(m.data())
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			files = append(files, info)
		}
	}
	return files
}

// usedPart leaves out the zeros at the end of a file, which a member writes to keep room.
func usedPart(data []byte) []byte {
	var page [4096]byte
	for bytes.HasSuffix(data, page[:]) { // Byte by byte, this would lengthen a blackout.
		data = data[:len(data)-len(page)]
	}
	return bytes.TrimRight(data, "\x00")
}

// syncedCopy is the path at which overlay/os.go.in keeps a file's used part, as of its last sync.
func syncedCopy(m *machine, file os.FileInfo) string {
	return fmt.Sprint("/run/dials-", m.hostName, "-", file.Sys().(*syscall.Stat_t).Ino)
}

// syncAll makes all that a stopped machine's files hold survive a power cut.
func syncAll(m *machine) {
	for _, file := range filesOf(m) {
		check(os.WriteFile(syncedCopy(m, file), usedPart(must(os.ReadFile(filepath.Join(m.data(), file.Name())))), 0o600))
	}
}

// loseUnsynced puts each file of a stopped machine back to what it held at its last sync, even where that has been overwritten.
func (c *cluster) loseUnsynced(m *machine) {
	for _, info := range filesOf(m) {
		path := filepath.Join(m.data(), info.Name())
		used := usedPart(must(os.ReadFile(path)))
		saved, _ := os.ReadFile(syncedCopy(m, info)) // There is none if the file was never synced.
		if bytes.Equal(saved, used) {
			continue
		}
		c.logf("%s loses writes to %s, which goes from %d bytes to %d", m.name, info.Name(), len(used), len(saved))
		file := must(os.OpenFile(path, os.O_WRONLY, 0))
		if len(saved) == 0 {
			check(file.Truncate(0))
		} else {
			must(file.Write(append(saved, make([]byte, max(len(used)-len(saved), 0))...)))
		}
		check(file.Close())
	}
}

// copyDisk is a snapshot of a member's volume.
func (c *cluster) copyDisk(m *machine) image {
	files := image{}
	for _, file := range filesOf(m) {
		if data, err := os.ReadFile(filepath.Join(m.data(), file.Name())); err == nil {
			files[file.Name()] = data
		}
	}
	c.logf("copied the disk of %s", m.name)
	return files
}

// snapshotDisk returns a copy that passes for the original, as a snapshot of its volume would.
func (c *cluster) snapshotDisk(m *machine) image {
	files := c.copyDisk(m)
	delete(files, "origin")
	return files
}

// putDisk replaces a stopped member's disk. A nil image is an empty disk.
func (c *cluster) putDisk(m *machine, files image) {
	c.disksReplaced = true
	c.note("replace the disk of", []*machine{m}, func(m *machine) { m.forgot = true })
	writeDisk(m, files)
}

// wipeServers empties the directories of stopped servers, as a new pod's is. They can then bear no witness.
func (c *cluster) wipeServers(servers ...*machine) {
	for _, m := range servers {
		writeDisk(m, nil)
	}
	c.logf("%v lose their files", names(servers))
}

func writeDisk(m *machine, files image) {
	check(os.RemoveAll(m.data()))
	check(os.Mkdir(m.data(), 0o700))
	for name, data := range files {
		check(os.WriteFile(filepath.Join(m.data(), name), data, 0o600))
	}
}

// cutShort returns a member's files without most of what was written since an earlier copy, though it was synced.
func (c *cluster) cutShort(m *machine, earlier image) image {
	files := c.copyDisk(m)
	for name, data := range files {
		data = usedPart(data)
		kept := min(len(usedPart(earlier[name])), len(data))
		files[name] = data[:kept+c.random.IntN((len(data)-kept)/4+1)]
	}
	return files
}

// damaged returns a machine's files with one bit of each flipped.
func (c *cluster) damaged(m *machine) image {
	files := c.copyDisk(m)
	for _, data := range files {
		if used := len(usedPart(data)); used > 0 {
			data[c.random.IntN(used)] ^= 0x10
		}
	}
	return files
}

func (c *cluster) slowDisks(delay time.Duration, machines ...*machine) {
	require(c.dialled, "this episode needs the dials")
	c.note("every sync takes "+delay.String()+" on", machines, func(m *machine) {
		m.cannotSave = delay > promisedWait
		m.dials.syncDelay.Store(int64(delay))
	})
}

// fillDisks leaves members none of the room that they have taken beforehand, as a file system that copies on write would.
func (c *cluster) fillDisks(machines ...*machine) {
	c.note("fill the disks of", machines, func(m *machine) { m.cannotSave = true })
	addBallast(machines...) // First, so that little is left to write while a member is stopped.
	for _, m := range those(machines, (*machine).isMember) {
		takeRoom(m)
	}
}

// takeRoom turns the zeros at the ends of a running member's files into holes, which read the same, and fills what that frees.
func takeRoom(m *machine) {
	m.process.Process.Signal(syscall.SIGSTOP) // So that it neither writes there meanwhile, nor takes the room back.
	defer m.process.Process.Signal(syscall.SIGCONT)
	m.process.awaitStop()
	for _, info := range filesOf(m) {
		path := filepath.Join(m.data(), info.Name())
		if used := int64(len(usedPart(must(os.ReadFile(path))))); used < info.Size() {
			file := must(os.OpenFile(path, os.O_WRONLY, 0))
			check(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, used, info.Size()-used))
			check(file.Close())
		}
	}
	addBallast(m)
}

// requireFailedSaves makes the run invalid unless full disks, which excuse waits, have really failed so many members.
func (c *cluster) requireFailedSaves(least int) {
	failed := those(c.members, func(m *machine) bool {
		return bytes.Contains(must(os.ReadFile(filepath.Join(c.Dir, m.name+".log"))), []byte("cannot save to the data directory"))
	})
	require(len(failed) >= least, "full disks have failed the saves of only %v", names(failed))
}

// shrinkVolumes makes them take less CPU to fill.
func shrinkVolumes(size string, machines ...*machine) {
	for _, m := range machines {
		check(syscall.Mount("", m.disk(), "", syscall.MS_REMOUNT, "size="+size))
	}
}

func addBallast(machines ...*machine) {
	for _, m := range machines {
		ballast := must(os.OpenFile(m.disk()+"/ballast", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
		for zeros, err := make([]byte, 1<<20), error(nil); err == nil; { // It fails when the disk is full.
			_, err = ballast.Write(zeros)
		}
		ballast.Close()
	}
}

func (c *cluster) mendDisks(machines ...*machine) {
	for _, m := range machines {
		os.Remove(m.disk() + "/ballast")
		m.dials.syncDelay.Store(0)
	}
	c.note("there is room and speed on the disks of", machines, func(m *machine) { m.cannotSave = false })
}
