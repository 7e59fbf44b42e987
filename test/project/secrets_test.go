package project

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// printSecrets runs secret.sh in a directory.
func printSecrets(dir, servers string) (printed, complaint string, _ error) {
	return runSecrets(assert.Must(filepath.Abs("../../deploy/kubernetes/secret.sh")), dir, servers)
}

func runSecrets(script, dir string, args ...string) (printed, complaint string, _ error) {
	var stderr strings.Builder
	cmd := exec.Command(script, args...)
	cmd.Dir, cmd.Stderr = dir, &stderr
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(rig.Binary)+":"+os.Getenv("PATH"))
	out, err := cmd.Output()
	return string(out), stderr.String(), err
}

func TestTheSecretsAreThoseThatPodsMountAndFitKubernetes(t *testing.T) {
	dir := t.TempDir()
	printed, complaint, err := printSecrets(dir, "3")
	if err != nil {
		t.Fatal(err, complaint)
	}
	pods := rig.ReadFile(t, "../../deploy/kubernetes/store.yaml") + rig.ReadFile(t, "../../deploy/kubernetes/server.yaml")
	wanted := []string{"ca.crt:", "revoked.crt:", "tso-store-5.key:", "tso-server-2.crt:"}
	for _, mounted := range regexp.MustCompile(`secretName: ([\w-]+)`).FindAllStringSubmatch(pods, -1) {
		wanted = append(wanted, "{name: "+mounted[1]+",")
	}
	for _, want := range wanted {
		if !strings.Contains(printed, want) {
			t.Errorf("the secrets lack %s", want)
		}
	}

	// A client-side apply copies an object into an annotation of 256 kB.
	for _, file := range []string{"README.md", "kubernetes/secret.sh", "cert-manager/render.sh"} {
		if plain := regexp.MustCompile(`.*\| kubectl apply -f.*`).FindString(rig.ReadFile(t, "../../deploy/"+file)); plain != "" {
			t.Errorf("deploy/%s says %q, without --server-side", file, plain)
		}
	}

	revoked := filepath.Join(dir, "certs/store-tso-store-5.tso-store.tso.svc-7001/revoked.crt")
	assert.NoError(os.WriteFile(revoked, make([]byte, 1<<20+1), 0o644))
	if printed, complaint, err := printSecrets(dir, "3"); err == nil || printed != "" || !strings.Contains(complaint, "Kubernetes allows") {
		t.Errorf("with too many revocations it printed %d bytes, and said %q: %v", len(printed), complaint, err)
	}
}

func TestAPodGetsEachRenewalOfItsOwnSecretAndNoOtherKey(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the script runs only in Linux containers")
	}
	secrets, own := t.TempDir(), t.TempDir()
	project := func(version string, files ...string) { // As a kubelet does.
		for _, file := range files {
			path := filepath.Join(secrets, version, file)
			assert.NoError(os.MkdirAll(filepath.Dir(path), 0o755))
			assert.NoError(os.WriteFile(path, []byte(version+" "+file), 0o440))
		}
		assert.NoError(os.Symlink(version, filepath.Join(secrets, "..data_tmp")))
		assert.NoError(os.Rename(filepath.Join(secrets, "..data_tmp"), filepath.Join(secrets, "..data")))
	}
	await := func(want string) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			var held []string
			for _, path := range assert.Must(filepath.Glob(own + "/*/*")) {
				text, _ := os.ReadFile(path)
				held = append(held, string(text))
			}
			if got := strings.Join(held, ", "); got == want+", "+want { // In the one copy, and through the link to it.
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the pod has %q; want only %q", got, want)
			}
		}
	}
	project("..1", "a/tls.crt", "a/tls.key", "b/tls.key")
	copier := exec.CommandContext(t.Context(), "sh", "../../deploy/helm/tso/files/own-key.sh")
	copier.Env = append(os.Environ(), "POD=a", "SECRETS="+secrets, "OWN="+own)
	assert.NoError(copier.Start())
	t.Cleanup(func() { _ = copier.Wait() })
	await("..1 a/tls.crt, ..1 a/tls.key")
	project("..2", "a/tls.crt", "a/tls.key", "b/tls.key", "revoked.crt")
	await("..2 revoked.crt, ..2 a/tls.crt, ..2 a/tls.key")
}
