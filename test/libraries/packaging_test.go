package libraries

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// workshop is a directory with a copy of clients/, in which a test does what a README says.
type workshop struct {
	t           *testing.T
	dir, readme string
}

func newWorkshop(t *testing.T, language string) workshop {
	w := workshop{t, t.TempDir(), rig.ReadFile(t, "../../clients/"+language+"/README.md")}
	if err := os.CopyFS(filepath.Join(w.dir, "clients"), os.DirFS("../../clients")); err != nil {
		t.Fatal(err)
	}
	return w
}

// block returns the README's first block of code in a language.
func (w workshop) block(language string) string {
	w.t.Helper()
	found := regexp.MustCompile("(?ms)^```" + language + "\n(.*?)^```").FindStringSubmatch(w.readme)
	if found == nil {
		w.t.Fatalf("the README has no %s", language)
	}
	return found[1]
}

func (w workshop) write(name, text string) {
	path := filepath.Join(w.dir, name)
	os.MkdirAll(filepath.Dir(path), 0o755)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		w.t.Fatal(err)
	}
}

// sh runs a script, in which $TESTDATA is that folder, and returns its output.
func (w workshop) sh(script string) string {
	w.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(rig.Deadline(w.t, 6*rig.Patience), "sh", "-ec", script)
	cmd.Dir, cmd.Stderr = w.dir, &stderr
	cmd.Env = append(os.Environ(), "TESTDATA="+assert.Must(filepath.Abs("testdata")), "CARGO_NET_OFFLINE=true")
	out, err := cmd.Output()
	if err != nil {
		w.t.Fatalf("%s\nfailed with %v:\n%s%s", script, err, out, &stderr)
	}
	return string(out)
}

// runExamples runs programs that take the agent's socket, and print a start and a commit timestamp of tenant 42.
func (w workshop) runExamples(commands ...string) {
	r := rig.Start(w.t, rig.Shape{Idle: true})
	socket := newSocket(w.t)
	r.StartAgent("--listen", "unix:"+socket)
	for _, command := range commands {
		var start, commit uint64
		sent := bench.Now()
		out := w.sh(command + " " + socket)
		if _, err := fmt.Sscanf(out, "start %d, commit %d", &start, &commit); err != nil || commit <= start {
			w.t.Errorf("%s printed %q", command, out)
		}
		for _, first := range []uint64{start, commit} {
			r.Record(history.Call{Client: firstClient, Tenant: 42, Sent: sent, First: first, Count: 1})
		}
	}
}

// The drivers' builds check the C library further, and the C++ header.
func TestCInstallsAndItsExamplesWork(t *testing.T) {
	need(t, "gcc", "g++", "cmake", "make", "pkg-config")
	w := newWorkshop(t, "c")
	w.write("example.c", w.block("c"))
	w.write("app/example.cc", w.block("cpp"))
	w.write("app/CMakeLists.txt", "cmake_minimum_required(VERSION 3.16)\nproject(app CXX)\nset(CMAKE_CXX_STANDARD 17)\nadd_executable(app example.cc)\n"+w.block("cmake"))
	w.sh(`export CFLAGS="-Wall -Wextra -Werror -fanalyzer" CXXFLAGS="-Wall -Wextra -Werror" CMAKE_PREFIX_PATH="$PWD/prefix"
		export PKG_CONFIG_PATH="$PWD/prefix/lib/pkgconfig:$PWD/prefix/lib64/pkgconfig"
		` + strings.ReplaceAll(w.block("sh"), "/usr/local", `"$PWD/prefix"`) + `
		cmake -S app -B app/build && cmake --build app/build

		cmake -S clients/c -B shared -DBUILD_SHARED_LIBS=ON -DCMAKE_INSTALL_LIBDIR=lib && cmake --build shared
		cmake --install shared --prefix "$PWD/so"
		cc -std=c99 $CFLAGS -o dynamic example.c $(PKG_CONFIG_PATH=so/lib/pkgconfig pkg-config --cflags --libs tso)`)
	w.runExamples("./example", "app/build/app", "LD_LIBRARY_PATH=so/lib ./dynamic")
}

func TestRustPassesItsLintsAndItsExampleWorks(t *testing.T) {
	need(t, "cargo", "cargo-clippy", "rustfmt")
	w := newWorkshop(t, "rust")
	w.write("app/src/main.rs", w.block("rust"))
	dependency := regexp.MustCompile(`git = "[^"]*"`).ReplaceAllString(w.block("toml"), `path = "../clients/rust"`)
	w.write("app/Cargo.toml", "[package]\nname = \"app\"\nversion = \"0.1.0\"\nedition = \"2021\"\n"+dependency)
	w.sh(`cd clients/rust
		mkdir examples && cp "$TESTDATA/driver.rs" examples
		cargo fmt --check
		cargo clippy --all-targets -- -D warnings
		RUSTDOCFLAGS="-D warnings" cargo doc
		rm -r examples
		cargo package --allow-dirty
		cd ../../app && cargo build --target-dir target`)
	w.runExamples("app/target/debug/app")
}

// debianPlugins returns the flags with which Maven needs no network, but takes its plugins from Debian's packages.
func debianPlugins(w workshop) (flags string) {
	const repository = "/usr/share/maven-repo"
	for _, plugin := range []string{"compiler", "install", "jar", "resources", "surefire"} {
		jars, _ := filepath.Glob(repository + "/org/apache/maven/plugins/maven-" + plugin + "-plugin/*/*.jar")
		if len(jars) == 0 {
			lacking.Skip(w.t, "Debian's package of Maven's %s plugin is not installed", plugin)
		}
		flags += fmt.Sprintf(" -Dversion.%s=%s", plugin, filepath.Base(filepath.Dir(slices.Max(jars))))
	}
	w.sh("cp -rs " + repository + " repository")
	return flags + ` --offline --batch-mode -Dmaven.repo.local="$PWD/repository"`
}

func TestJavaPassesItsLintsAndItsExampleWorks(t *testing.T) {
	need(t, "javac", "java", "mvn")
	w := newWorkshop(t, "java")
	flags := debianPlugins(w)
	w.write("app/src/main/java/Example.java", w.block("java"))
	pom := rig.ReadFile(t, "../../clients/java/pom.xml") // For its plugins.
	pom = strings.Replace(pom, "<artifactId>tso</artifactId>", "<artifactId>app</artifactId><dependencies>"+w.block("xml")+"</dependencies>", 1)
	w.write("app/pom.xml", pom)
	w.sh(`javac --release 17 -Xlint:all -Xdoclint:all/protected -Werror -d lint $(find clients/java/src -name '*.java')
		` + strings.TrimSpace(w.block("sh")) + flags + `
		mvn -f app compile` + flags)
	w.runExamples("java -cp app/target/classes:$(echo repository/com/ledgerline/tso/*/*.jar) Example")
}
