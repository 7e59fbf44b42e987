// Package kube asks Kubernetes for a node's zone. Before 1.35, Kubernetes has no other way to tell a pod.
package kube

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
)

const (
	zoneLabel  = "topology.kubernetes.io/zone"
	retryPause = 500 * time.Millisecond
)

// ZoneOf returns the zone of a node, and keeps trying until ctx ends. It calls the API server that a pod's variables name, with
// the files token and ca.crt of a service account.
func ZoneOf(ctx context.Context, node, accountDir string) (string, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return "", errors.New("KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set, so this is not a pod")
	}
	token, tokenErr := os.ReadFile(filepath.Join(accountDir, "token"))
	authority, authorityErr := os.ReadFile(filepath.Join(accountDir, "ca.crt"))
	request, requestErr := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+net.JoinHostPort(host, port)+"/api/v1/nodes/"+url.PathEscape(node), nil)
	if err := errors.Join(tokenErr, authorityErr, requestErr); err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}

	// A refusal is worth a retry too: the account's role may be a moment behind the pod.
	labels, err := readLabels(client, request)
	for err != nil && dial.Sleep(ctx, retryPause) {
		labels, err = readLabels(client, request)
	}
	if err == nil && labels[zoneLabel] == "" {
		err = fmt.Errorf("node %s has no label %s", node, zoneLabel)
	}
	return labels[zoneLabel], err
}

func readLabels(client *http.Client, request *http.Request) (map[string]string, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Metadata struct{ Labels map[string]string }
		Message  string // Of a refusal.
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the API server answered %s: %s", response.Status, answer.Message)
	}
	return answer.Metadata.Labels, err
}
