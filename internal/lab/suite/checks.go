package main

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/lab/queue"
)

// shell is a check that is a line for the shell.
func (s *suite) shell(name string, cores int, line string) []queue.Job {
	return s.check(name, queue.Job{Args: []string{"sh", "-c", line}, Dir: s.root, Cores: cores})
}

// fillers marks jobs for one core that depend on no real clock.
func fillers(jobs []queue.Job) []queue.Job {
	for i := range jobs {
		jobs[i].Filler = true
	}
	return jobs
}

func (s *suite) lint(modules []string) (jobs []queue.Job) {
	for _, module := range modules {
		line := "go vet -C " + module + " -tags figures ./..."
		switch module {
		case ".":
			line = "./test.sh --lint"
		case outsideCheck:
			line += " && go tool -C test/outside -modfile=../../tools/staticcheck/go.mod staticcheck ./..."
		}
		jobs = append(jobs, s.shell("lint "+module, 2, line)...)
	}
	return jobs
}

// furtherChecks are what CI runs beside lint and the Go tests.
func (s *suite) furtherChecks() []queue.Job {
	return slices.Concat(
		s.shell("deploy alerts", 1, "promtool check config deploy/monitoring/prometheus.yml && promtool test rules deploy/monitoring/alerts_test.yml"),
		// The tool has Kubernetes's schemas built in, and needs no cluster.
		s.shell("deploy manifests", 2, "KUBECONFIG=/dev/null go tool -modfile=tools/kubectl-validate/go.mod kubectl-validate --version 1.30 deploy/kubernetes/s*.yaml"),
		s.shell("quick tests", 2, "./test.sh"),
		s.shell("lint the outside check's builds", 2, "test/outside/run -list"),
		fillers(s.shell("seeds full size", 1, "go run ./cmd/tso-lab sim --seed 3 --servers 60 --groups 2000 --tenants 40000 --clients 200")),
		s.shell("seeds 1 to 2000", queue.AllCores, "go run ./cmd/tso-lab sim --seed 1 --count 2000"),
		s.shell("seeds of thorough scenarios", queue.AllCores, "go test -count=1 ./internal/lab/sim/leaders -run Always -sim.thorough"),
		s.models(),
		s.plantedBugs(),
	)
}

func (s *suite) models() []queue.Job {
	list := queue.Job{Args: []string{"spec/check", "-list"}, Dir: s.root, Cores: 1}
	return s.prepare("the list of models", list, func(searches string) (jobs []queue.Job) {
		for search := range strings.Lines(searches) {
			jobs = append(jobs, s.shell("models "+strings.TrimSpace(search), 1, "spec/check "+search)...)
		}
		return fillers(jobs)
	})
}

// plantedBugs leads to a job for each bug that names the tests which must catch it, and one for all the rest. They share
// their programs, which are removed with the suite's other builds.
func (s *suite) plantedBugs() []queue.Job {
	planted, cache := filepath.Join(s.builds, "planted"), filepath.Join(s.builds, "planted-cache")
	const fillAndList = `go build -o "$0" ./internal/lab/planted && "$0" -cache "$1" -list`
	list := queue.Job{Args: []string{"sh", "-c", fillAndList, planted, cache}, Dir: s.root, Cores: coresToCompile}
	return s.prepare("the list of planted bugs", list, func(bugs string) []queue.Job {
		// Nobody knows which bug will take thousands of seeds, so these searches share the machine among themselves.
		jobs := s.check("planted-seeds", queue.Job{Args: []string{planted, "-cache", cache, "-by", "seeds"}, Dir: s.root, Cores: queue.AllCores})
		for line := range strings.Lines(bugs) {
			catcher, bug, _ := strings.Cut(strings.TrimSpace(line), "\t")
			job := queue.Job{Args: []string{planted, "-cache", cache, "-by", catcher, "-name", bug}, Dir: s.root, Cores: 1}
			switch catcher {
			case "scenarios":
				jobs = append(jobs, fillers(s.check("planted-scenarios "+bug, job))...)
			case "tests":
				job.Cores = clusterShare.cores
				jobs = append(jobs, s.check("planted-tests "+bug, s.isolated(job))...)
			}
		}
		return jobs
	})
}
