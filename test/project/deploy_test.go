package project

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// A variable that no flag reads is ignored, so a renamed flag would break a deployment in silence.
func TestDeploymentsSetOnlyVariablesThatExist(t *testing.T) {
	for command, files := range map[string][]string{
		"store": {"systemd/tso-store.service", "systemd/store.env", "kubernetes/store.yaml"},
		"agent": {"systemd/tso-agent.service", "systemd/agent.env", "kubernetes/sidecar.yaml"},
		"serve": {"systemd/tso-serve.service", "systemd/serve.env", "kubernetes/server.yaml"},
	} {
		help, err := exec.Command(rig.Binary, command, "--help").Output()
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range files {
			text, err := os.ReadFile("../../deploy/" + file)
			if err != nil {
				t.Fatal(err)
			}
			for _, variable := range regexp.MustCompile(`TSO_\w+`).FindAllString(string(text), -1) {
				if !strings.Contains(string(help), "$"+variable+"]") {
					t.Errorf("deploy/%s sets %s, which tso %s does not read", file, variable, command)
				}
			}
		}
	}
}
