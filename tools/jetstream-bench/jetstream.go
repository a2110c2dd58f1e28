package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsConfigFormat = `server_name: %q
listen: %q
log_file: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: bench, listen: %q, routes: ["nats://%s", "nats://%s"] }
`

// jetStreamSystem publishes each edit at its stream's leader. It uses no TLS, no message IDs and no
// consumers, so it does less for each edit than the fabric.
type jetStreamSystem struct {
	// clients is indexed by server name.
	clients map[string]jetstream.JetStream
	// singleLeader is nil if each document has its own stream.
	singleLeader jetstream.JetStream
	// callbacks maps each unacknowledged *nats.Msg to its func(error).
	callbacks sync.Map
}

func getServerName(index int) string {
	return "server-" + strconv.Itoa(index%serverCount)
}

func getStreamName(index int) string {
	return "stream-" + strconv.Itoa(index)
}

func startStreamPerDocument(ctx context.Context, c *cluster) (system, error) {
	return startJetStream(ctx, c)
}

func startSingleStream(ctx context.Context, c *cluster) (system, error) {
	j, err := startJetStream(ctx, c)
	if err == nil {
		j.singleLeader, err = j.createStream(ctx, 0, "documents.*")
	}
	return j, err
}

func startJetStream(ctx context.Context, c *cluster) (*jetStreamSystem, error) {
	for index := range serverCount {
		name := getServerName(index)
		config := fmt.Sprintf(natsConfigFormat, name, c.getAddress(index, clientPort), c.getPath(name+".log"), c.getPath(name),
			c.getAddress(index, peerPort), c.getAddress((index+1)%serverCount, peerPort), c.getAddress((index+2)%serverCount, peerPort))
		if err := os.WriteFile(c.getPath(name+".conf"), []byte(config), 0o644); err != nil {
			return nil, err
		}
		if err := c.startServer(c.natsBinary, "--config", c.getPath(name+".conf")); err != nil {
			return nil, err
		}
	}
	j := &jetStreamSystem{clients: map[string]jetstream.JetStream{}}
	for index := range serverCount {
		if err := retryOperation(ctx, func(context.Context) error { return j.connectClient(c, index) }); err != nil {
			return nil, err
		}
	}
	return j, nil
}

func (j *jetStreamSystem) connectClient(c *cluster, serverIndex int) error {
	connection, err := nats.Connect(c.getAddress(serverIndex, clientPort))
	if err != nil {
		return err
	}
	completeEdit := func(_ jetstream.JetStream, message *nats.Msg, err error) {
		if done, found := j.callbacks.LoadAndDelete(message); found {
			done.(func(error))(err)
		}
	}
	j.clients[getServerName(serverIndex)], err = jetstream.New(connection,
		jetstream.WithPublishAsyncMaxPending(2*c.outstandingCount), jetstream.WithPublishAsyncErrHandler(completeEdit),
		jetstream.WithPublishAsyncAckHandler(func(_ jetstream.JetStream, message *nats.Msg, _ *jetstream.PubAck) {
			completeEdit(nil, message, nil)
		}))
	return err
}

// createStream returns the client that is connected to the new stream's leader.
func (j *jetStreamSystem) createStream(ctx context.Context, index int, subject string) (leader jetstream.JetStream, err error) {
	config := jetstream.StreamConfig{
		Name: getStreamName(index), Subjects: []string{subject}, Replicas: serverCount, Storage: jetstream.FileStorage,
	}
	err = retryOperation(ctx, func(ctx context.Context) error {
		stream, err := j.clients[getServerName(index)].CreateStream(ctx, config)
		if err != nil {
			return err
		}
		leader = j.clients[stream.CachedInfo().Cluster.Leader]
		if leader == nil {
			return errors.New("the stream has no leader")
		}
		return nil
	})
	return leader, err
}

func (j *jetStreamSystem) createDocument(ctx context.Context, documentIndex, editorCount int) (_ []editor, err error) {
	subject, leader := "documents."+strconv.Itoa(documentIndex), j.singleLeader
	if leader == nil {
		leader, err = j.createStream(ctx, documentIndex, subject)
	}
	publishEdit := func(data []byte, done func(error)) error {
		message := &nats.Msg{Subject: subject, Data: data}
		j.callbacks.Store(message, done)
		_, err := leader.PublishMsgAsync(message)
		return err
	}
	return slices.Repeat([]editor{publishEdit}, editorCount), err
}

func (j *jetStreamSystem) countEdits(ctx context.Context, documentCount int) (uint64, error) {
	streamCount := documentCount
	if j.singleLeader != nil {
		streamCount = 1
	}
	return sumOverDocuments(ctx, streamCount, func(index int) (messageCount uint64, err error) {
		err = retryOperation(ctx, func(ctx context.Context) error {
			stream, err := j.clients[getServerName(index)].Stream(ctx, getStreamName(index))
			if err == nil {
				messageCount = stream.CachedInfo().State.Msgs
			}
			return err
		})
		return messageCount, err
	})
}

func (j *jetStreamSystem) closeClients() {
	for _, connection := range j.clients {
		connection.Conn().Close()
	}
}
