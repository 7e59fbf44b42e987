package faulty

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Variable is the environment variable that names a process's machine.
const Variable = "FAULTY_MACHINE"

// Machine is one clock and one disk. Only one goroutine may change it at a time.
type Machine struct {
	dir      string
	settings *settings

	// BeforeSync, if set, is called as each of this process's own syncs begins. Its error fails the sync.
	BeforeSync func() error
}

// settings are memory that the test and the process share. All zero is a healthy machine.
type settings struct {
	clock     clockSettings
	diskHung  atomic.Bool
	syncDelay atomic.Int64
}

// own is the machine that this process runs on. Without one, it has the real clock and disk.
var own = func() *Machine {
	dir := os.Getenv(Variable)
	if dir == "" {
		return nil
	}
	m, err := Open(dir)
	if err != nil {
		panic("faulty: " + err.Error())
	}
	return m
}()

// Open returns the machine in dir. A new one has a right clock and an empty disk.
func Open(dir string) (*Machine, error) {
	m := &Machine{dir: dir}
	if err := errors.Join(os.MkdirAll(m.Disk(), 0o700), os.MkdirAll(m.synced(""), 0o700)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "settings"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = unsafe.Sizeof(settings{})
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	m.settings = (*settings)(unsafe.Pointer(&memory[0]))
	return m, nil
}

// Env is the setting that puts a process on the machine, if its binary came from Build.
func (m *Machine) Env() string { return Variable + "=" + m.dir }
