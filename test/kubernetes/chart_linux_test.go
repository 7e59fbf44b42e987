package kubernetes

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

func TestThePlainManifestsAreWhatTheChartMakes(t *testing.T) {
	s := newShell(t, "helm")
	s.run("helm lint --strict $chart; mkdir made; $deploy/kubernetes/generate.sh made")
	if out, err := s.try("for file in server store service-account; do diff $deploy/kubernetes/$file.yaml made; done"); err != nil {
		t.Errorf("change the chart, and then run deploy/kubernetes/generate.sh: %v\n%s", err, out)
	}
}

func TestTheChartRefusesValuesThatCannotWork(t *testing.T) {
	s := newShell(t, "helm")
	for values, cause := range map[string]string{
		"store.members=5": "members", "store.members=4": "zones.spread=false", "zones.names={a,b}": "one of 2 zones",
		"servers.count=0": "count", "servers.replicas=6": "replicas",
	} {
		if said, err := s.try("helm template $chart --set '%s' 2>&1", values); err == nil || !strings.Contains(said, cause) {
			t.Errorf("with %s: %.300s; want a refusal that mentions %s", values, said, cause)
		}
	}
}

// The figures are those of "Sizing" in docs/operations.md.
func TestTheChartRequestsWhatTheSizingGuideSays(t *testing.T) {
	s := newShell(t, "helm")
	for values, want := range map[string]string{
		"servers.count=15": "4 1", "servers.count=16": "4 3", "servers.count=200": "4 5", "servers.cpu=2500m,store.cpu=8": "2500m 8",
	} {
		var cores []string
		for _, found := range regexp.MustCompile(`cpu: "(\w+)", memory: 2Gi`).FindAllStringSubmatch(s.run("helm template $chart --set %s", values), -1) {
			cores = append(cores, found[1])
		}
		if got := strings.Join(cores, " "); got != want {
			t.Errorf("with %s, a server and a member request %q cores; want %q", values, got, want)
		}
	}
}

func TestTheChartSpreadsPodsTellsThemTheirZonesAndKeepsTheirNumber(t *testing.T) {
	k := startControlPlane(t)
	k.addNamespace("oracle")
	k.addZone("a", "fast")
	k.addZone("b", "fast")
	k.addZone("excluded", "slow")
	k.write("values.yaml", `{priorityClassName: high, zones: {names: [a, b, c]},
		servers: {storage: {className: fast}}, store: {storage: {className: fast, size: 2Gi}}}`)
	const apply = "helm upgrade --install tso $chart -f values.yaml"
	k.run("kubectl create priorityclass high --value 1000")
	k.run("NAMESPACE=oracle $deploy/kubernetes/secret.sh | kubectl apply --server-side -f -; " + apply)

	k.awaitPods("tso-store", 4, 2)
	k.addZone("c", "fast")
	members, byZone := k.awaitPods("tso-store", 6, 0), map[string]int{}
	for _, p := range members {
		byZone[p.zone()]++
	}
	if !maps.Equal(byZone, map[string]int{"a": 2, "b": 2, "c": 2}) {
		t.Errorf("the zones have these members: %v", byZone)
	}
	servers := k.awaitPods("tso-server", 3, 0)
	for _, p := range append(servers, members...) {
		if p.Spec.Priority != 1000 || p.zone() == "excluded" || p.Spec.Containers[0].Resources.Limits != nil {
			t.Errorf("a pod has no priority, a zone that was not named, or a limit: %+v", p)
		}
	}
	k.expectZoneIsLearned(servers[0])
	k.expectZoneIsLearned(members[0])

	for _, step := range []struct{ line, want string }{
		{"kubectl scale statefulset/tso-server --replicas 5; " + apply + " --set image.tag=next", "5 6"},
		{apply + " --set servers.count=4 --force-conflicts", "4 6"},
		{apply, "4 6"},
		{apply + " --set servers.count=4; kubectl scale statefulset/tso-server --replicas 7; " + apply + " --set servers.count=4", "7 6"},
		{"kubectl scale statefulset/tso-store --replicas 0; " + apply, "7 0"}, // An operator has stopped the store.
	} {
		k.run("%s", step.line)
		if got := k.run("kubectl get statefulset tso-server tso-store -o 'jsonpath={.items[*].spec.replicas}'"); got != step.want {
			t.Errorf("after `%s`, the servers and members are %s; want %s", step.line, got, step.want)
		}
	}
}

// expectZoneIsLearned does the kubelet's part: it runs a pod's first container with directories for its volumes, and with the
// token of the pod's own account. The pod's process must then be told the file that has the zone.
func (k controlPlane) expectZoneIsLearned(p pod) {
	k.t.Helper()
	root := filepath.Join(k.dir, p.Metadata.Name)
	hostPath := func(c container, text string) string {
		for _, mount := range c.VolumeMounts {
			assert.NoError(os.MkdirAll(filepath.Join(root, mount.Name), 0o755))
			text = strings.ReplaceAll(text, mount.MountPath, filepath.Join(root, mount.Name))
		}
		return text
	}
	first, main := p.Spec.InitContainers[0], p.Spec.Containers[0]
	args := strings.ReplaceAll(hostPath(first, strings.Join(first.Args, " ")), "$(NODE)", p.Spec.NodeName)
	k.run("kubectl create token %s >%s/account/token", p.Spec.ServiceAccountName, root)
	k.awaitSuccess(`kubectl get configmap kube-root-ca.crt -o 'jsonpath={.data.ca\.crt}' >` + root + "/account/ca.crt")
	said := k.run("KUBERNETES_SERVICE_HOST=127.0.0.1 KUBERNETES_SERVICE_PORT=%d TSO_TIMEOUT=%v tso %s 2>&1", k.port, patience, args)
	var zone string
	for _, variable := range main.Env {
		if variable.Name == "TSO_ZONE_FILE" {
			zone = rig.ReadFile(k.t, hostPath(main, variable.Value))
		}
	}
	if zone != p.zone() {
		k.t.Errorf("%s, on node %s, learns the zone %q. %s", p.Metadata.Name, p.Spec.NodeName, zone, said)
	}
}

// anyCertificate stands in for cert-manager's definition of its resource.
const anyCertificate = `{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: certificates.cert-manager.io},
	spec: {group: cert-manager.io, scope: Namespaced, names: {kind: Certificate, plural: certificates}, versions: [{name: v1, served: true,
	storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`

func TestThePlainManifestsAndTheChartsOtherShapesAreScheduled(t *testing.T) {
	k := startControlPlane(t)
	for _, zone := range []string{"a", "b", "c"} {
		k.addZone(zone, "")
	}
	k.addNamespace("tso")
	k.write("definition.yaml", "---\n"+strings.ReplaceAll(anyCertificate, "\t", " "))
	k.run("kubectl create -f definition.yaml")
	k.awaitSuccess("kubectl get --raw /apis/cert-manager.io/v1/certificates && kubectl api-resources | grep cert-manager.io")

	// render.sh patches the plain manifests into what the chart has a value for.
	const essence = ` | kubectl apply --server-side --dry-run=server -f - ` +
		`-o 'jsonpath={range .items[*]}{.spec.template.spec}{.spec.uris}{.spec.dnsNames}{.spec.usages}{"\n"}{end}' | sed 's/own-key-[a-z0-9]*/own-key/' | sort -u`
	if patched, charted := k.run("$deploy/cert-manager/render.sh%s", essence), k.run("helm template $chart --set certManager.enabled=true%s", essence); patched != charted {
		t.Errorf("render.sh gives\n%s\nbut the chart gives\n%s", patched, charted)
	}

	k.run("kubectl apply -k $deploy/kubernetes")
	k.awaitPods("tso-store", 6, 0)
	k.expectZoneIsLearned(k.awaitPods("tso-server", 3, 0)[0])
	k.awaitSuccess("kubectl get serviceaccount default")
	k.run("kubectl apply --dry-run=server -f $deploy/kubernetes/sidecar.yaml")

	k.addNamespace("small")
	k.run("helm install tso $chart --set certManager.enabled=true,store.members=4,servers.count=2,servers.cpu=1,zones.spread=false,zones.askNodes=false,zones.names={a}")
	k.awaitPods("tso-store", 4, 0)
	k.awaitPods("tso-server", 2, 0)
	names := k.run("kubectl get certificates -o 'jsonpath={.items[*].spec.uris[0]}'")
	for role, last := range map[string]string{"store": "3.tso-store.small.svc:7001", "server": "1.tso-server.small.svc:7101"} {
		if want := fmt.Sprintf("tso://%s/tso-%[1]s-%s", role, last); !strings.Contains(names, want) {
			t.Errorf("no certificate is for %s: %s", want, names)
		}
	}
}
