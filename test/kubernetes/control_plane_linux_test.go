package kubernetes

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// patience only keeps a test from hanging. Nothing here is timed, and each wait is for a state that lasts.
const patience = 4 * time.Minute

var deploy = assert.Must(filepath.Abs("../../deploy"))

func TestMain(m *testing.M) { rig.Main(m) }

// shell runs commands in a directory of its own. They see no Kubernetes but the one that the test starts.
type shell struct {
	t   *testing.T
	dir string
}

func newShell(t *testing.T, tools ...string) shell {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			lacking.Skip(t, "%s is not installed; .ci/run shows where to get it", tool)
		}
	}
	return shell{t, t.TempDir()}
}

func (s shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), "bash", "-euo", "pipefail", "-c", line)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append([]string{"PATH=" + filepath.Dir(rig.Binary) + ":" + os.Getenv("PATH"), "HOME=" + s.dir, "KUBECONFIG=" + s.dir + "/kubeconfig",
		"deploy=" + deploy, "chart=" + deploy + "/helm/tso"}, rig.Environment...)
	return cmd
}

// try returns what a line prints and, in its error, what it complains of.
func (s shell) try(format string, args ...any) (string, error) {
	var complaint strings.Builder
	cmd := s.command(fmt.Sprintf(format, args...))
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", cmd.Args[len(cmd.Args)-1], err, &complaint)
	}
	return strings.TrimSpace(string(out)), err
}

func (s shell) run(format string, args ...any) string {
	s.t.Helper()
	out, err := s.try(format, args...)
	if err != nil {
		s.t.Fatal(err)
	}
	return out
}

func (s shell) write(name, text string) {
	assert.NoError(os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

// await repeats a check until it has no objection.
func (s shell) await(check func() error) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(began) > patience {
			s.t.Fatal(err)
		}
	}
}

// awaitSuccess repeats a line until it succeeds.
func (s shell) awaitSuccess(line string) {
	s.t.Helper()
	s.await(func() error {
		_, err := s.try("%s", line)
		return err
	})
}

// keepRunning runs a server until the test ends. It starts again whenever it exits, as under a kubelet: on a starved machine,
// Kubernetes's servers give up on each other.
func (s shell) keepRunning(name, flags string) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ; s.t.Context().Err() == nil; time.Sleep(250 * time.Millisecond) {
			s.command(fmt.Sprintf("exec %s %s >>%[1]s.log 2>&1", name, strings.Join(strings.Fields(flags), " "))).Run()
		}
	}()
	s.t.Cleanup(func() {
		<-ended
		if s.t.Failed() {
			lines := strings.Split(rig.ReadFile(s.t, filepath.Join(s.dir, name+".log")), "\n")
			s.t.Logf("the log of %s ends:\n%s", name, strings.Join(lines[max(0, len(lines)-10):], "\n"))
		}
	})
}

// controlPlane is a shell whose kubectl and helm reach a Kubernetes of its own.
type controlPlane struct {
	shell
	port int // The API server's, at 127.0.0.1.
}

func startControlPlane(t *testing.T) controlPlane {
	rig.LongTest(t)
	s := newShell(t, "etcd", "kube-apiserver", "kube-scheduler", "kube-controller-manager", "kubectl", "helm")
	t.Parallel()
	ports := freePorts(3)
	api, etcd, etcdPeers := ports[0], fmt.Sprint("http://127.0.0.1:", ports[1]), fmt.Sprint("http://127.0.0.1:", ports[2])
	s.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(assert.Must(rsa.GenerateKey(rand.Reader, 2048)))})))
	token := rand.Text()
	s.write("tokens", token+",admin,1,system:masters\n")
	s.write("kubeconfig", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}], "users": [{"name": "admin", "user": {"token": %q}}],
		"clusters": [{"name": "test", "cluster": {"server": "https://127.0.0.1:%d", "certificate-authority": "api/apiserver.crt"}}]}`, token, api))

	// A short heartbeat lets the lone member elect itself at once.
	s.keepRunning("etcd", fmt.Sprintf(`--data-dir etcd --unsafe-no-fsync --heartbeat-interval 10 --election-timeout 100
		--listen-client-urls %s --advertise-client-urls %[1]s --listen-peer-urls %s`, etcd, etcdPeers))
	s.keepRunning("kube-apiserver", fmt.Sprintf(`--etcd-servers %s --cert-dir api --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %d
		--endpoint-reconciler-type none --token-auth-file tokens --authorization-mode RBAC --service-cluster-ip-range 10.96.0.0/24
		--service-account-key-file accounts.key --service-account-signing-key-file accounts.key --service-account-issuer test
		--disable-admission-plugins TaintNodesByCondition`, etcd, api))
	s.awaitSuccess("kubectl get --raw /readyz")
	// A pod or a claim whose event these two have missed would otherwise wait for minutes.
	const client = "--kubeconfig kubeconfig --leader-elect=false --secure-port 0 --kube-api-qps 200"
	s.keepRunning("kube-scheduler", client+" --pod-max-in-unschedulable-pods-duration 1s")
	s.keepRunning("kube-controller-manager", client+` --pvclaimbinder-sync-period 1s --root-ca-file api/apiserver.crt
		--controllers statefulset,persistentvolume-binder,serviceaccount,root-ca-cert-publisher`)
	return controlPlane{s, api}
}

// freePorts returns ports below those that the kernel gives to outgoing connections, one of which could otherwise take one.
func freePorts(n int) (ports []int) {
	for port := 3000 + os.Getpid()%400*8; len(ports) < n; port++ {
		if _, taken := portsTaken.LoadOrStore(port, true); taken {
			continue
		}
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			listener.Close()
			ports = append(ports, port)
		}
	}
	return ports
}

var portsTaken sync.Map

// addZone adds four nodes, whose names begin with their zone's, and eight volumes of a class.
func (k controlPlane) addZone(zone, class string) {
	k.t.Helper()
	var objects strings.Builder
	for i := range 4 {
		fmt.Fprintf(&objects, `{"apiVersion": "v1", "kind": "Node", "status": {"allocatable": {"cpu": "8", "memory": "32Gi", "pods": "50"}},
			"metadata": {"name": "%s-%d", "labels": {"kubernetes.io/hostname": "%[1]s-%d", "topology.kubernetes.io/zone": "%[1]s"}}}`, zone, i)
	}
	for i := range 8 {
		fmt.Fprintf(&objects, `{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "%s-%d"},
			"spec": {"storageClassName": %q, "capacity": {"storage": "2Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/none"}}}`, zone, i, class)
	}
	k.write("zone.json", objects.String())
	k.run("kubectl create -f zone.json")
}

// addNamespace adds one that admits only pods which meet the Pod Security Standard "restricted".
func (k controlPlane) addNamespace(name string) {
	k.t.Helper()
	k.run("kubectl create namespace %s; kubectl label namespace %[1]s pod-security.kubernetes.io/enforce=restricted", name)
	k.run("kubectl config set-context --current --namespace %s", name)
}

type container struct {
	Args []string
	Env  []struct{ Name, Value string }

	Resources    struct{ Requests, Limits map[string]string }
	VolumeMounts []struct{ Name, MountPath string }
}

type pod struct {
	Metadata struct{ Name string }
	Spec     struct {
		NodeName, ServiceAccountName string
		Priority                     int
		InitContainers, Containers   []container
	}
	Status struct{ Conditions []struct{ Message string } }
}

// zone is empty for a pod that has no node.
func (p pod) zone() string {
	zone, _, _ := strings.Cut(p.Spec.NodeName, "-")
	return zone
}

// awaitPods waits until some pods of a set have nodes, and some more are held back by the spread over zones. It returns the former.
func (k controlPlane) awaitPods(set string, wantPlaced, wantHeld int) (placed []pod) {
	k.t.Helper()
	k.await(func() error {
		var list struct{ Items []pod }
		out, err := k.try("kubectl get pods -l app=%s -o json", set)
		if err != nil {
			return err
		}
		assert.NoError(json.Unmarshal([]byte(out), &list))
		var held int
		placed = nil
		for _, p := range list.Items {
			if p.zone() != "" {
				placed = append(placed, p)
			} else if strings.Contains(fmt.Sprint(p.Status), "topology spread constraints") {
				held++
			}
		}
		if len(placed) != wantPlaced || held != wantHeld {
			return fmt.Errorf("%s has %d pods on nodes and %d held back; want %d and %d: %+v", set, len(placed), held, wantPlaced, wantHeld, list.Items)
		}
		return nil
	})
	return placed
}
