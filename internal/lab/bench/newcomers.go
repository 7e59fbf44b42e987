package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

// ClientsConfig describes a fleet of whole Go clients that come and go.
type ClientsConfig struct {
	Cluster         cluster.Config
	Groups, Tenants int
	Clients, Owned  int     // How many are alive, and for how many tenants each asks.
	Rate, Births    float64 // Calls and new clients a second, in all.
	Duration        time.Duration

	Victims string        // Which processes stop as the measurement begins: "", "member", "zone", "store" or "all".
	Pause   bool          // They are paused, and not killed.
	Outage  time.Duration // When they come back, before Duration begins. Zero means never.

	Processes  int      // The clients are spread over so many,
	Command    []string // each of which this starts, to run HoldPopulation,
	ClientCPUs []int    // on these CPUs.
	Progress   io.Writer
}

// victimSets finds ClientsConfig.Victims. A zone is a third of the servers and of the members.
var victimSets = map[string]func(*cluster.Cluster) []*cluster.Process{
	"":       func(*cluster.Cluster) []*cluster.Process { return nil },
	"member": func(c *cluster.Cluster) []*cluster.Process { return c.Members()[:1] },
	"zone": func(c *cluster.Cluster) []*cluster.Process {
		return slices.Concat(c.Members()[:len(c.Members())/3], everyThird(c.Servers()))
	},
	"store": (*cluster.Cluster).Members,
	"all":   (*cluster.Cluster).Processes,
}

func everyThird(all []*cluster.Process) (some []*cluster.Process) {
	for three := range slices.Chunk(all, 3) {
		some = append(some, three[0])
	}
	return some
}

// fleet is a run of RunClients.
type fleet struct {
	ClientsConfig
	log     logger
	cluster *cluster.Cluster
	orders  []*json.Encoder
	reports []*bufio.Reader
	found   Figures
}

// RunClients starts a cluster and its clients. It tells how long new clients and old ones wait, and checks every answer.
func RunClients(ctx context.Context, config ClientsConfig) (_ Figures, err error) {
	if err := errors.Join(
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Processes > 0 && config.Processes <= min(config.Clients, 128), "processes", config.Processes, "from 1 to 128, and no more than the clients"),
		require(config.Groups > 0 && config.Groups <= config.Tenants, "groups", config.Groups, "from 1 to the number of tenants"),
		require(config.Owned > 0, "tenants-each", config.Owned, "at least 1"),
		require(victimSets[config.Victims] != nil, "stop", config.Victims, "member, zone, store or all"),
	); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*setupTimeout+config.Outage+config.Duration+residentTimeout)
	defer cancel()
	f := &fleet{ClientsConfig: config, log: logger{config.Progress, Now()}}
	f.cluster, err = cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer f.cluster.Close()
	if err := f.cluster.Init(ctx, f.Groups, f.Tenants); err != nil {
		return nil, err
	}
	if err := f.populate(ctx); err != nil {
		return nil, err
	}
	err = f.measure(ctx)
	return f.found, err
}

// populate starts the clients' processes, and waits until every client has been served.
func (f *fleet) populate(ctx context.Context) (err error) {
	f.log.printf("making %d clients", f.Clients)
	parts, began := float64(f.Processes), Now()
	plan := populationPlan{
		Store: f.cluster.Store(), Tenants: f.Tenants, Owned: f.Owned, Rate: f.Rate / parts, Births: f.Births / parts, Duration: f.Outage + f.Duration,
	}
	if f.Cluster.Secure {
		plan.Certificates, err = f.cluster.Certify(trust.Identity{Role: trust.Client, Name: "node"})
	}
	for i := 0; i < f.Processes && err == nil; i++ {
		plan.Clients, plan.Source = (f.Clients+i)/f.Processes, cluster.ClientIP(i).AsSlice()
		err = f.start(ctx, plan)
	}
	for i := 0; i < f.Processes && err == nil; i++ {
		_, err = f.reports[i].ReadString('\n')
	}
	f.found.addWait("populate", Now()-began)
	return err
}

func (f *fleet) start(ctx context.Context, plan populationPlan) error {
	cmd := exec.CommandContext(ctx, f.Command[0], f.Command[1:]...)
	cmd.Stderr = f.Progress
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cluster.Launch(cmd, f.ClientCPUs)); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = cmd.Wait() }) // A failure shows in its report.
	orders := json.NewEncoder(in)
	f.orders, f.reports = append(f.orders, orders), append(f.reports, bufio.NewReader(out))
	return orders.Encode(plan)
}

func (f *fleet) measure(ctx context.Context) error {
	var handshakes [2]int
	for i, processes := range f.byRole(f.Outage == 0 || !f.Pause) { // Those that restart count from zero.
		handshakes[i], _ = f.read(processes, "tso_handshakes_total")
	}
	begin := Now() + time.Second
	for _, orders := range f.orders {
		if err := orders.Encode(begin); err != nil {
			return err
		}
	}
	if err := errors.Join(sleep(ctx, begin-Now()), f.disturb(ctx)); err != nil {
		return err
	}
	from := begin + f.Outage
	if err := f.watchCluster(ctx, from+f.Duration, handshakes); err != nil {
		return err
	}
	calls, cpu, err := f.collect()
	if err != nil {
		return err
	}
	if violation := history.Check(calls); violation != nil {
		return violation
	}
	f.found.addDecimal("client_cores", cpu.Seconds()/(f.Outage+f.Duration).Seconds())
	f.found.add("checked", len(calls))
	for kind, name := range []string{resident: "old", newcomer: "new"} {
		f.addWaits(name, from, filter(calls, func(c history.Call) bool { return c.Client == uint32(kind) && c.Received > from }))
	}
	return nil
}

// disturb stops the victims, and returns once they have been brought back, if they are to be.
func (f *fleet) disturb(ctx context.Context) (err error) {
	victims := victimSets[f.Victims](f.cluster)
	f.log.printf("measuring, with %d processes stopped", len(victims))
	for _, p := range victims {
		if f.Pause {
			p.Pause()
		} else {
			p.Kill()
		}
	}
	if f.Outage == 0 {
		return nil
	}
	err = sleep(ctx, f.Outage)
	for _, p := range victims {
		if f.Pause {
			p.Resume()
		} else {
			err = errors.Join(err, p.Start())
		}
	}
	return err
}

// watchCluster adds what the running processes do from now until some time, and their handshakes beyond some counts.
func (f *fleet) watchCluster(ctx context.Context, until time.Duration, handshakes [2]int) error {
	kinds := f.byRole(f.Outage == 0)
	began := Now()
	var cpu [2]time.Duration
	for i, processes := range kinds {
		cpu[i] = footprintOf(processes).cpu
	}
	err := sleep(ctx, until-Now())
	for i, name := range []string{"store", "server"} {
		f.found.addDecimal(name+"_cores", (footprintOf(kinds[i]).cpu-cpu[i]).Seconds()/(Now()-began).Seconds())
	}
	for i, name := range []string{"store", "server"} {
		total, _ := f.read(kinds[i], "tso_handshakes_total")
		f.found.add(name+"_handshakes", total-handshakes[i])
	}
	_, failovers := f.read(kinds[0], "tso_failovers_total")
	f.found.add("failovers", failovers)
	return err
}

// byRole returns the members and the servers.
func (f *fleet) byRole(withoutVictims bool) [2][]*cluster.Process {
	victims := victimSets[f.Victims](f.cluster)
	isLeftOut := func(p *cluster.Process) bool { return withoutVictims && slices.Contains(victims, p) }
	members, servers := slices.Clone(f.cluster.Members()), slices.Clone(f.cluster.Servers())
	return [2][]*cluster.Process{slices.DeleteFunc(members, isLeftOut), slices.DeleteFunc(servers, isLeftOut)}
}

// read returns the sum and the highest of some processes' values of a metric.
func (f *fleet) read(processes []*cluster.Process, metric string) (sum, most int) {
	credentials := f.cluster.Credentials()
	transport := cluster.HTTPTransport(credentials, trust.Process)
	defer transport.CloseIdleConnections()
	for _, p := range processes {
		value := int(metricsAt(transport, credentials.Scheme()+"://"+p.Address)[metric])
		sum, most = sum+value, max(most, value)
	}
	return sum, most
}

func (f *fleet) collect() (all []history.Call, cpu time.Duration, _ error) {
	for _, report := range f.reports {
		var used time.Duration
		if _, err := fmt.Fscanln(report, &used); err != nil {
			return nil, 0, err
		}
		calls, err := history.Read(report)
		if err != nil {
			return nil, 0, err
		}
		all, cpu = append(all, calls...), cpu+used
	}
	return all, cpu, nil
}

// addWaits adds the waits of some calls, none of which counts from before some time.
func (f *fleet) addWaits(name string, from time.Duration, calls []history.Call) {
	if len(calls) == 0 {
		return
	}
	for i := range calls {
		calls[i].Due = max(calls[i].Due, from)
	}
	s := summarize(calls)
	f.found.add(name+"_per_second", int(float64(answeredBetween(calls, from, from+f.Duration))/f.Duration.Seconds()))
	f.found.addWait(name+"_p50", percentile(s.waits, 0.5))
	f.found.addWait(name+"_p99", percentile(s.waits, 0.99))
	f.found.addWait(name+"_max", s.waits[len(s.waits)-1])
	f.found.add(name+"_unanswered", s.unanswered)
}
