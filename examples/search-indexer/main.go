// Command search-indexer keeps a search index of plain documents current with the change feed.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"

	"github.com/bivane/fabric/client"
)

func main() {
	url := flag.String("url", "http://127.0.0.1:7400", "client URL of a node")
	prefix := flag.String("prefix", "", "index the documents that this prefix covers")
	path := flag.String("index", "index.json", "the file with the index and its cursor")
	word := flag.String("search", "", "print the IDs of the indexed documents that contain this word, and exit")
	flag.Parse()
	if *word != "" {
		stored, err := loadIndex(*path)
		if err != nil {
			log.Fatal(err)
		}
		for _, documentID := range stored.search(*word) {
			fmt.Println(documentID)
		}
		return
	}
	getToken := func(context.Context, string) (string, error) { return os.Getenv("BIVANE_TOKEN"), nil }
	fabric, err := client.New(client.Config{URLs: []string{*url}, Token: getToken})
	if err != nil {
		log.Fatal(err)
	}
	defer fabric.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := followChanges(ctx, fabric, *prefix, *path); ctx.Err() == nil {
		log.Fatal(err)
	}
}
