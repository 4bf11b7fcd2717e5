// Command go shows the Go client on the default shipments table.
//
//	tablesplit cluster up --dir DIR
//	go run ./examples/go -address HOST:PORT -token-file DIR/admin.token
//
// HOST:PORT is the address of any node in DIR/cluster.yaml.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/client"
)

func main() {
	address := flag.String("address", "", "the address of any node, as host:port")
	tokenFile := flag.String("token-file", "", "a file that holds a token with the write right")
	flag.Parse()
	if err := runExample(context.Background(), *address, *tokenFile); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, address, tokenFile string) error {
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return fmt.Errorf("read -token-file: %w", err)
	}
	table, err := client.Connect(ctx, client.Options{Addresses: []string{address}, Token: strings.TrimSpace(string(token))})
	if err != nil {
		return err
	}
	defer table.Close()

	key := client.Row{"shipment_id": 1001, "account_id": 7}
	saved, err := table.Put(ctx, client.Row{
		"shipment_id": 1001, "account_id": 7, "status": "booked", "description": "one pallet", "weight_grams": 120_000, "created_at": time.Now(),
	})
	if err != nil {
		return err
	}
	fmt.Println("saved version", saved.Version)

	// Both updates expect the saved version, so only the first is applied.
	for _, status := range []string{"held", "lost"} {
		_, err := table.Update(ctx, client.Row{"shipment_id": 1001, "account_id": 7, "status": status}, client.IfVersion(saved.Version))
		if errors.Is(err, client.ErrPreconditionFailed) {
			fmt.Printf("not set to %s: the row has changed\n", status)
		} else if err != nil {
			return err
		}
	}
	record, err := table.Get(ctx, key)
	if err != nil {
		return err
	}
	fmt.Println("status is", record.Row["status"])

	// The index fills after `tablesplit start`, and follows writes with a short lag.
	found, err := table.Search(ctx, client.Query{
		Filter: map[string]any{"account_id": 7, "status": client.In{"held", "lost"}, "weight_grams": client.Range{GTE: 1000}},
		Sort:   "-created_at",
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d rows match (index complete: %t)\n", found.Total, found.Complete)

	_, err = table.Delete(ctx, key)
	return err
}
