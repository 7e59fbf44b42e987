package admin_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/ledgerline/tso/admin"
)

// A control plane gives a new database its tenant, and later moves the database to another oracle.
func Example() {
	store := []string{"10.0.0.1:7001", "10.0.0.2:7001", "10.0.0.3:7001", "10.0.0.4:7001"}
	cluster, err := admin.New(store, admin.WithCertificates("certs/operator-control-plane"))
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	_, err = cluster.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, 4711)
	if errors.Is(err, admin.ErrRefused) {
		log.Fatal("choose another ID: ", err)
	} else if err != nil {
		log.Fatal("the tenant may yet be created: ", err)
	}

	deletion, err := cluster.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, 4711)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("start the other oracle above", deletion.Bound)
}
