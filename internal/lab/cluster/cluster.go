// Package cluster runs a whole oracle on this machine: real processes of a tso
// binary, with real sockets and disks. It knows them only from the outside,
// through their command lines and HTTP, so it can drive any version. Start reading
// at [Start] and [Process]; [Network] injects network faults.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// Config describes a cluster. The zero value is four store members and three
// servers of the running binary, on free ports, in a temporary directory.
type Config struct {
	Binary string
	Dir    string // Holds data and logs. If given, it outlives the cluster.

	Members int
	Servers int
	Zones   int           // Servers are spread over this many zones, and members if they divide evenly. With 0, none has a zone.
	Lease   time.Duration // 0 leaves the binary's default.

	Strict bool // The members' --strict.

	Secure          bool          // Gives every process a certificate, from an authority of the cluster's own.
	CertificateLife time.Duration // 0 is a year.

	Network bool // Puts a proxy before each process, so that Cluster.Network can inject faults.
	// Zoned implies Network, and spreads members and clients over the Zones too, which are then ZoneRTT apart. See zones.go.
	Zoned   bool
	ZoneRTT time.Duration

	MemberPort int // The first of consecutive ports; 0 picks free ones.
	ServerPort int

	MemberFlags []string
	ServerFlags []string
	Env         []string // Added to the environment of every process and command.

	Prepare func(*Process) // If set, Start calls it with each process before the process first runs.

	MemberCPUs  []int // The CPUs to pin members to, in equal shares. Linux only.
	ServerCPUs  []int // The CPUs to pin servers to, ServerProcs (or one) for each server. Linux only.
	ServerProcs int   // The servers' GOMAXPROCS; 0 leaves the default.
}

// DefaultMembers is the size of the smallest store in which any majority can outvote one old disk.
const DefaultMembers = 4

const defaultServers = 3

// Cluster is a set of local processes. Its methods are safe for concurrent use.
type Cluster struct {
	config  Config
	ownsDir bool
	network *Network // Nil without Config.Network.

	authority *trust.Authority // Nil without Config.Secure.
	operator  *trust.Credentials

	mu        sync.Mutex
	members   []*Process
	outsiders []*Process // See members.go.
	servers   []*Process
	agents    []*Process // See agents.go.
	ports     ports
}

// Start starts a cluster and waits until it is ready. It has no groups until
// Init. ctx bounds only the start; the processes run until Close.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	for _, p := range c.Processes() {
		if config.Prepare != nil {
			config.Prepare(p)
		}
		if err := p.Start(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	if err := c.WaitReady(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// New lays a cluster out, but starts none of its processes.
func New(config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	if err := c.layOut(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) layOut() (err error) {
	if c.config.Binary == "" {
		c.config.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if c.config.Dir == "" {
		c.config.Dir, err = os.MkdirTemp("", "tso-cluster-")
		if err != nil {
			return err
		}
		c.ownsDir = true
	}
	if err := os.MkdirAll(c.config.Dir, 0o755); err != nil {
		return err
	}
	if c.config.Network || c.config.Zoned {
		c.network = newNetwork()
	}
	if c.config.Zoned {
		if err := c.network.addZones(c.config.Zones, c.config.ZoneRTT); err != nil {
			return err
		}
	}
	if c.config.Secure {
		if err := c.secure(); err != nil {
			return err
		}
	}
	if err := c.layOutMembers(); err != nil {
		return err
	}
	for range cmp.Or(c.config.Servers, defaultServers) {
		if _, err := c.layOutServer(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) layOutMembers() error {
	for i := range cmp.Or(c.config.Members, DefaultMembers) {
		p, err := c.layOutMember(i)
		if err != nil {
			return err
		}
		c.members = append(c.members, p)
	}
	share := len(c.config.MemberCPUs) / len(c.members)
	for i, p := range c.members {
		p.cpus = c.config.MemberCPUs[i*share : (i+1)*share]
		c.addMemberFlags(p, c.StoreFlag())
	}
	return nil
}

func (c *Cluster) layOutMember(i int) (*Process, error) {
	address, err := c.ports.take(c.config.MemberPort, i)
	if err != nil {
		return nil, err
	}
	p, err := c.newProcess(fmt.Sprintf("store-%d", i+1), "store", address)
	if err != nil {
		return nil, err
	}
	c.place(p, i)
	if zones := c.config.Zones; zones > 0 && (c.config.Zoned || cmp.Or(c.config.Members, DefaultMembers)%zones == 0) {
		p.Env = append(p.Env, "TSO_ZONE="+ZoneName(i%zones)) // Release 0.1.0 would refuse the flag.
	}
	p.DataDir = filepath.Join(c.config.Dir, p.Name)
	return p, nil
}

func (c *Cluster) addMemberFlags(p *Process, peers string) {
	p.Args = append(p.Args, "--peers", peers, "--data", p.DataDir)
	if c.config.Lease != 0 {
		p.Args = append(p.Args, "--lease", c.config.Lease.String())
	}
	if c.config.Strict {
		p.Args = append(p.Args, "--strict")
	}
	p.Args = append(p.Args, c.config.MemberFlags...)
}

func (c *Cluster) layOutServer() (*Process, error) {
	store := c.StoreFlag()
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.servers)
	address, err := c.ports.take(c.config.ServerPort, i)
	if err != nil {
		return nil, err
	}
	p, err := c.newProcess(fmt.Sprintf("server-%d", i+1), "serve", address)
	if err != nil {
		return nil, err
	}
	c.place(p, i)
	p.Args = append(p.Args, "--store", store)
	p.Env = append(p.Env, "XDG_STATE_HOME="+filepath.Join(c.config.Dir, p.Name))
	if c.config.Zones > 0 {
		p.Args = append(p.Args, "--zone", ZoneName(i%c.config.Zones))
	}
	p.Args = append(p.Args, c.config.ServerFlags...)
	if cpus := c.config.ServerCPUs; len(cpus) > 0 {
		each := max(c.config.ServerProcs, 1)
		for j := range each {
			p.cpus = append(p.cpus, cpus[(i*each+j)%len(cpus)])
		}
	}
	if c.config.ServerProcs > 0 {
		p.Env = append(p.Env, fmt.Sprintf("GOMAXPROCS=%d", c.config.ServerProcs))
	}
	c.servers = append(c.servers, p)
	return p, nil
}

func (c *Cluster) newProcess(name, command, address string) (*Process, error) {
	args := []string{command, "--listen", address}
	if c.network != nil {
		listen, err := c.network.attach(address)
		if err != nil {
			return nil, err
		}
		args = []string{command, "--listen", listen, "--advertise", address}
	}
	if c.config.Secure {
		role := map[string]trust.Role{"store": trust.Store, "serve": trust.Server}[command]
		dir, err := c.Certify(trust.Identity{Role: role, Name: address})
		if err != nil {
			return nil, err
		}
		args = append(args, "--tls", dir)
	}
	return &Process{
		Name:    name,
		Address: address,
		LogPath: filepath.Join(c.config.Dir, name+".log"),
		Args:    args,
		Env:     c.environment(),
		Binary:  c.config.Binary,
	}, nil
}

// environment leaves out the settings that were meant for this process, or for another cluster.
func (c *Cluster) environment() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "TSO_") })
	return append(inherited, c.config.Env...)
}

// AddServer starts one more server and waits until it is ready.
func (c *Cluster) AddServer(ctx context.Context) (*Process, error) {
	p, err := c.layOutServer()
	if err != nil {
		return nil, err
	}
	if err := p.Start(); err != nil {
		return nil, err
	}
	return p, p.WaitReady(ctx)
}

// Dir is the directory that holds the data and the logs.
func (c *Cluster) Dir() string { return c.config.Dir }

// Network returns the injector of network faults, or nil without Config.Network.
func (c *Cluster) Network() *Network { return c.network }

// Members returns the store's members, running or not.
func (c *Cluster) Members() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.members)
}

// Servers returns the timestamp servers, running or not.
func (c *Cluster) Servers() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

// Processes returns the members, then the servers.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Members(), c.Servers()) }

// Process returns the process at an address, or nil.
func (c *Cluster) Process(address string) *Process {
	for _, p := range slices.Concat(c.Processes(), c.Outsiders(), c.Agents()) {
		if p.Address == address {
			return p
		}
	}
	return nil
}

// Store returns the members' addresses, which is what a client dials.
func (c *Cluster) Store() []string {
	var addresses []string
	for _, p := range c.Members() {
		addresses = append(addresses, p.Address)
	}
	return addresses
}

// StoreFlag returns the members' addresses as --store and --peers take them.
func (c *Cluster) StoreFlag() string { return strings.Join(c.Store(), ",") }

// Close kills every process, and removes the directory if it was temporary.
func (c *Cluster) Close() error {
	for _, p := range slices.Backward(slices.Concat(c.Outsiders(), c.Processes(), c.Agents())) {
		p.Kill()
	}
	for _, p := range c.Servers() { // One that cannot write its own directory leaves a file here, for any later server at its port.
		left, _ := filepath.Glob(fmt.Sprintf("/var/tmp/tso-%d/%s@*.memory", os.Geteuid(), strings.ReplaceAll(p.Address, ":", "_")))
		for _, path := range left {
			os.Remove(path)
		}
	}
	if c.network != nil {
		c.network.close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports.release()
	if c.ownsDir {
		return os.RemoveAll(c.config.Dir)
	}
	return nil
}
