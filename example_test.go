package tso_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// These are the addresses of `tso dev`. Under `go test`, the examples get a cluster of their own.
var store = []string{"127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"}

// A transaction takes one timestamp to start and another to commit.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	client, err := tso.Dial(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	start, err := client.Next(ctx, 1)
	if err != nil {
		log.Fatal(err)
	}
	commit, err := client.Next(ctx, 1)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(start < commit)
	// Output: true
}

func ExampleClient_Reserve() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	client, err := tso.Dial(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	first, err := client.Reserve(ctx, 1, 100) // Ours are first to first+99.
	if err != nil {
		log.Fatal(err)
	}
	next, err := client.Next(ctx, 1)
	fmt.Println(next > first+99, err)

	_, err = client.Reserve(ctx, 999_999, 100)
	fmt.Println(errors.Is(err, tso.ErrUnknownTenant))
	// Output:
	// true <nil>
	// true
}

func TestMain(m *testing.M) {
	if err := runAgainstCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runAgainstCluster(m *testing.M) error {
	dir, err := os.MkdirTemp("", "tso-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "tso")
	if out, err := exec.Command("go", "build", "-o", binary, "./cmd/tso").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := cluster.Start(ctx, cluster.Config{Binary: binary})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Init(ctx, 3, 6); err != nil {
		return err
	}
	store = c.Store()
	m.Run()
	return nil
}
