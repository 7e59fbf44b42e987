package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

// The test runs the steps that docs/security.md gives, in a home directory and a profile of its own.
func TestAViewerOpensThePageUnderTLS(t *testing.T) {
	for _, tool := range []string{"openssl", "pk12util"} {
		if _, err := exec.LookPath(tool); err != nil {
			lacking.Skip(t, "there is no `%s` on the PATH (on Debian: apt-get install openssl libnss3-tools)", tool)
		}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary := build(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := cluster.Start(ctx, cluster.Config{Binary: binary, Secure: true})
	must(err)
	t.Cleanup(func() { c.Close() })
	must(c.Init(ctx, 3, 60))

	home, profile, page := t.TempDir(), t.TempDir(), "https://"+c.Store()[0]
	must(os.Symlink(filepath.Dir(c.Credentials().Dir()), filepath.Join(home, "certs")))
	document, err := os.ReadFile("../../docs/security.md")
	must(err)
	steps := exec.CommandContext(ctx, "sh", "-ec", string(regexp.MustCompile("tso cert --viewer[^`]*").Find(document)))
	steps.Dir, steps.Env = home, []string{"HOME=" + home, "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	if out, err := steps.CombinedOutput(); err != nil {
		t.Fatalf("the steps failed: %v\n%s", err, out)
	}
	// A person picks the certificate in a dialog, which a test cannot reach. This preference picks the only one.
	preferences := fmt.Sprintf(`{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"%s,*": {"setting": {"filters": [{}]}}}}}}}`, page)
	must(os.Mkdir(filepath.Join(profile, "Default"), 0o700))
	must(os.WriteFile(filepath.Join(profile, "Default", "Preferences"), []byte(preferences), 0o600))

	tab := openTab(t, chromedp.Env("HOME="+home), chromedp.UserDataDir(profile))
	tab.do(chromedp.Navigate(page + "/"))
	tab.shows("#verdict", "60 tenants")
	_, err = c.Run(ctx, "tenant", "create", "61")
	must(err)
	tab.shows("#verdict", "61 tenants")

	// The refusal names the holder of the certificate that the browser has shown.
	refusal, err := chromedp.Run(tab.ctx, chromedp.Evaluate[string](`{
		const request = new XMLHttpRequest();
		request.open("POST", "/v1/tenants/1/timestamps", false);
		request.send();
		request.status + " " + request.responseText;
	}`))
	if err != nil || !regexp.MustCompile("^403 .*came from viewer bob").MatchString(refusal) {
		t.Errorf("asking for a timestamp gave %q, %v; want a refusal of viewer bob", refusal, err)
	}

	_, err = c.Run(ctx, "cert", "revoke", "bob")
	must(err)
	tab.await("the page is no longer refreshed", `!document.getElementById("lost").hidden`)
}
