package main

import (
	"context"
	"fmt"
	"log"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/security/pki"
)

// retryLog limits the rate of messages about retries.
var retryLog = rate.Sometimes{Interval: time.Second}

// fabricSystem has one client for each node. A document's editors use the node that owns it.
type fabricSystem struct {
	clients []*client.Client
}

// startFabric starts three sites of one production node each, without emulation.
func startFabric(ctx context.Context, c *cluster) (system, error) {
	if err := pki.CreateAuthority(c.directory); err != nil {
		return nil, err
	}
	for index := range serverCount {
		name := fmt.Sprintf("site-%d", index)
		if err := pki.IssueNodeCertificate(c.directory, c.directory, name, name, nil); err != nil {
			return nil, err
		}
		err := c.startServer(c.nodeBinary, "node", "--data-dir", c.getPath(name), "--log-level", "error", "--memory-mb", strconv.Itoa(c.memoryMB),
			"--ca-file", c.getPath("ca.crt"), "--cert-file", c.getPath(name+".crt"), "--key-file", c.getPath(name+".key"),
			"--seeds", c.getAddress(0, peerPort), "--peer-listen", c.getAddress(index, peerPort),
			"--client-listen", c.getAddress(index, clientPort), "--admin-listen", c.getAddress(index, adminPort))
		if err != nil {
			return nil, err
		}
		c.profileURLs = append(c.profileURLs, "http://"+c.getAddress(index, adminPort))
	}
	if err := runCommand(ctx, c.nodeBinary, "init", "--admin-url", c.profileURLs[0], "--wait", "1m"); err != nil {
		return nil, err
	}
	f := &fabricSystem{}
	for index := range serverCount {
		site := client.Site{Name: fmt.Sprintf("site-%d", index), URLs: []string{"http://" + c.getAddress(index, clientPort)}}
		connection, err := client.New(client.Config{
			Sites: []client.Site{site}, OnDisconnect: func(err error) { log.Printf("%s: %v", site.Name, err) },
		})
		if err != nil {
			return nil, err
		}
		f.clients = append(f.clients, connection)
	}
	return f, nil
}

func (f *fabricSystem) createDocument(ctx context.Context, documentIndex, editorCount int) (editors []editor, err error) {
	editors = make([]editor, editorCount)
	for index := 0; index < editorCount && err == nil; index++ {
		editors[index], err = openEditor(ctx, f.clients[documentIndex%serverCount], strconv.Itoa(documentIndex))
	}
	return editors, err
}

// openEditor opens a session, which also receives every edit of its document.
func openEditor(ctx context.Context, connection *client.Client, documentID string) (editor, error) {
	var mutex sync.Mutex
	var callbacks []func(error)
	opened := make(chan struct{})
	markOpened := sync.OnceFunc(func() { close(opened) })
	session, err := connection.Open(documentID, client.SessionOptions{
		OnOpen:  func(client.Opened) { markOpened() },
		OnRetry: func(err error) { retryLog.Do(func() { log.Printf("document %s: retry after %v", documentID, err) }) },
		OnError: func(err error) { log.Printf("document %s: %v", documentID, err) },
		OnAck: func(client.Ack) {
			mutex.Lock()
			defer mutex.Unlock()
			callbacks[0](nil)
			callbacks = callbacks[1:]
		},
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-opened:
	case <-session.Done():
		return nil, session.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return func(data []byte, done func(error)) error {
		mutex.Lock()
		callbacks = append(callbacks, done)
		mutex.Unlock()
		_, err := session.Submit(data)
		return err
	}, nil
}

func (f *fabricSystem) countEdits(ctx context.Context, documentCount int) (uint64, error) {
	return sumOverDocuments(ctx, documentCount, func(index int) (uint64, error) {
		page, err := f.clients[index%serverCount].Read(ctx, strconv.Itoa(index), client.ReadOptions{Limit: new(uint32(0))})
		return page.GetSeq(), err
	})
}

func (f *fabricSystem) closeClients() {
	for _, connection := range f.clients {
		connection.Close()
	}
}
