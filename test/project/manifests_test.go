package project

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// deployedNumber returns the number that follows a pattern in a file of deploy/, or fallback if the file has no such setting.
func deployedNumber(t *testing.T, file, pattern string, fallback int) int {
	t.Helper()
	found := regexp.MustCompile(pattern + ` ?(\d+)`).FindStringSubmatch(rig.ReadFile(t, "../../deploy/"+file))
	if found == nil {
		return fallback
	}
	n, _ := strconv.Atoi(found[1])
	return n
}

// probeField matches the lines of a container's probe, up to one of its fields.
func probeField(kind, field string) string {
	return kind + `Probe:\n(?: {12}.*\n)*? {12}` + field + ":"
}

func TestDeploymentsHaveAnEvenStoreAndAgreeOnItsMembers(t *testing.T) {
	pods := deployedNumber(t, "kubernetes/store.yaml", "replicas:", 0)
	if pods != 6 {
		t.Errorf("store.yaml spreads %d members over zones; three zones need 6", pods)
	}
	if certified := deployedNumber(t, "kubernetes/secret.sh", `--members store "\$\{MEMBERS:-`, 0); certified != pods {
		t.Errorf("secret.sh certifies %d members of %d", certified, pods)
	}
	for file, members := range map[string]int{
		"kubernetes/store.yaml": pods, "kubernetes/server.yaml": pods, "kubernetes/sidecar.yaml": pods,
		"systemd/store.env": pods, "systemd/serve.env": pods, "systemd/agent.env": pods,
	} {
		list := regexp.MustCompile(`\S+:7001,\S+`).FindString(rig.ReadFile(t, "../../deploy/"+file))
		if named := len(strings.Split(list, ",")); named != members {
			t.Errorf("deploy/%s names %d members; want %d", file, named, members)
		}
	}
}

// With fewer zones than minDomains, the scheduler takes the emptiest zone to hold no member. Among more than six, one holds none anyway.
func TestNoZoneCanGetMoreThanTwoMembers(t *testing.T) {
	const file = "kubernetes/store.yaml"
	binding := strings.Contains(rig.ReadFile(t, "../../deploy/"+file), "whenUnsatisfiable: DoNotSchedule")
	if !binding || deployedNumber(t, file, "maxSkew:", 0) != 2 || deployedNumber(t, file, "minDomains:", 1) <= 6 {
		t.Error("the scheduler may put three members in one zone")
	}
	for _, file := range []string{file, "systemd/store.env"} {
		if !strings.Contains(rig.ReadFile(t, "../../deploy/"+file), "TSO_ZONE") {
			t.Errorf("deploy/%s gives a member no zone", file)
		}
	}
}

// Under podManagementPolicy Parallel, the StatefulSet controller ignores minReadySeconds. It goes on once the last pod is ready.
func TestARolloutWaitsForDNSCachesAfterEachPod(t *testing.T) {
	const dnsCacheSeconds = 30
	for _, file := range []string{"kubernetes/store.yaml", "kubernetes/server.yaml"} {
		if delay := deployedNumber(t, file, probeField("readiness", "initialDelaySeconds"), 0); delay <= dnsCacheSeconds {
			t.Errorf("a pod of deploy/%s can be ready after %d s, while DNS still gives its old IP", file, delay)
		}
	}
}

// A rolling update heeds no disruption budget, and looks only at pods of a higher number. An eviction heeds the budget.
func TestARolloutLeavesAMajorityWhileAMemberIsDown(t *testing.T) {
	if !strings.Contains(rig.ReadFile(t, "../../deploy/kubernetes/store.yaml"), "updateStrategy: {type: OnDelete}") {
		t.Error("a rolling update of the store would stop a member while another is down")
	}
	if spare := deployedNumber(t, "kubernetes/store.yaml", "maxUnavailable:", 0); spare != 1 {
		t.Errorf("the store's disruption budget is %d members; want 1", spare)
	}
}

// A probe under TLS waits its turn among the crowd's handshakes. The fallbacks are Kubernetes's defaults.
func TestLivenessProbeSparesAMemberThatACrowdIsDialling(t *testing.T) {
	for _, file := range []string{"kubernetes/store.yaml", "kubernetes/server.yaml"} {
		if strings.Contains(rig.ReadFile(t, "../../deploy/"+file), "scheme: HTTPS") {
			t.Errorf("a probe of deploy/%s needs a handshake", file)
		}
		timeout, failures := deployedNumber(t, file, probeField("liveness", "timeoutSeconds"), 1), deployedNumber(t, file, probeField("liveness", "failureThreshold"), 3)
		if timeout < 5 || failures < 6 {
			t.Errorf("deploy/%s kills a process after %d probes of %d s; want at least 6 of 5 s", file, failures, timeout)
		}
	}
}

// Go lists a machine's IPs through netlink. Without them, a process that advertises a secondary IP replies from the primary one.
func TestSystemdUnitsLetAProcessListItsIPs(t *testing.T) {
	for _, command := range []string{"store", "serve"} {
		file := fmt.Sprintf("../../deploy/systemd/tso-%s.service", command)
		if !regexp.MustCompile(`(?m)^RestrictAddressFamilies=.*\bAF_NETLINK\b`).MatchString(rig.ReadFile(t, file)) {
			t.Errorf("%s forbids AF_NETLINK", file)
		}
	}
}

// Anyone can write to an emptyDir, and so could rename the agent's directory and put a socket of their own there.
func TestOnlyTheAgentCanWriteToTheSidecarsVolume(t *testing.T) {
	_, others, _ := strings.Cut(rig.ReadFile(t, "../../deploy/kubernetes/sidecar.yaml"), "\n  containers:")
	mounts := regexp.MustCompile(`\{name: tso-socket,.*\}`).FindAllString(others, -1)
	if len(mounts) == 0 || strings.Count(strings.Join(mounts, ""), "readOnly: true") != len(mounts) {
		t.Errorf("the database mounts the socket's volume as %q; want it read-only", mounts)
	}
}

// Servers' files are the only witnesses against old disks after a blackout, and a blackout may well replace every pod.
func TestAServersFileOutlivesItsPod(t *testing.T) {
	manifest := rig.ReadFile(t, "../../deploy/kubernetes/server.yaml")
	manifest = regexp.MustCompile(`- name: zone\n\s+emptyDir`).ReplaceAllString(manifest, "") // Each pod learns that anew.
	if !regexp.MustCompile(`volumeClaimTemplates:\s+- metadata:\s+name: data\n`).MatchString(manifest) || strings.Contains(manifest, "emptyDir") {
		t.Error("a server's pod claims no volume for its data")
	}
}
