package endtoend

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/randominput"
)

// fillOneField sets one message field of the oneof with name, and fills that. Each field is equally likely.
func fillOneField(g randominput.Generator, message protoreflect.Message, name protoreflect.Name) {
	fields := message.Descriptor().Oneofs().ByName(name).Fields()
	if field := fields.Get(g.IntN(fields.Len())); field.Message() != nil {
		g.FillMessage(message.Mutable(field).Message(), 3)
	}
}

// drawMessages returns an Open, further messages of its session, and a Request.
func drawMessages(g randominput.Generator, documentIDs []string) []*protocol.ClientMessage {
	open := &protocol.Open{}
	g.FillMessage(open.ProtoReflect(), 1)
	open.DocumentId, open.ClientId, open.Editor = randominput.DrawElement(g, documentIDs...), randominput.DrawElement(g, "ann", "ben"), true
	if g.IntN(2) == 0 {
		open = &protocol.Open{DocumentId: open.DocumentId, ClientId: open.ClientId, Editor: true, Yjs: open.Yjs}
	}
	edits := &protocol.Append{}
	g.FillMessage(edits.ProtoReflect(), 1)
	request := &protocol.Request{DocumentId: randominput.DrawElement(g, documentIDs...)}
	fillOneField(g, request.ProtoReflect(), "operation")
	messages := []*protocol.ClientMessage{
		{Id: 1, Body: &protocol.ClientMessage_Open{Open: open}}, {Id: 1, Body: &protocol.ClientMessage_Append{Append: edits}},
		{Id: 2, Body: &protocol.ClientMessage_Request{Request: request}},
	}
	if request.GetStoreYjsUpdate() != nil {
		messages = append(messages, &protocol.ClientMessage{Id: 2, Body: &protocol.ClientMessage_YjsUpdate{YjsUpdate: randominput.DrawElement(g, g.Bytes...)}})
	}
	last := &protocol.ClientMessage{Id: 1}
	fillOneField(g, last.ProtoReflect(), "body")
	return append(messages, last)
}

// exchangeMessages returns when the node has answered the Request, or has closed the connection.
func exchangeMessages(t *testing.T, node *launcher.Node, messages []*protocol.ClientMessage) {
	ctx := newContext(t)
	conn, _, err := websocket.Dial(ctx, "ws"+strings.TrimPrefix(node.ClientURL, "http")+"/v1/ws", nil)
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(-1)
	var frame []byte
	for _, message := range messages {
		frame = protocol.AppendToFrame(frame, message)
	}
	require.NoError(t, conn.Write(ctx, websocket.MessageBinary, frame))
	for {
		_, data, err := conn.Read(ctx)
		if err != nil {
			require.NoError(t, ctx.Err(), "%.1000v", messages)
			return
		}
		var received protocol.ServerFrame
		require.NoError(t, received.UnmarshalVT(data))
		for _, message := range received.Messages {
			if message.GetResponse() != nil {
				return
			}
		}
	}
}

// The cluster fails the test if a node exits.
func TestNoNativeMessageMakesANodePanic(t *testing.T) {
	cluster := startCluster(t, 3)
	for seed := range uint64(200) {
		documentIDs := []string{fmt.Sprint(seed / 20), fmt.Sprint(seed/20 + 1)}
		g := randominput.Generator{
			Rand:    rand.New(rand.NewPCG(seed, 0)),
			Strings: append([]string{"ann", cluster.Nodes()[1].Site, cluster.Nodes()[1].Name, strings.Repeat("x", 300)}, documentIDs...),
			Bytes: [][]byte{
				{0}, []byte(strings.Repeat("\xff", 9)), yjstest.EncodeInsertion(1, 0, "ab"), yjstest.EncodeInsertion(1, 1<<53-3, "a"),
				yjstest.EncodeDeletion(1, 0, 1<<53-1), yjstest.Encode(1, 1, 1<<53-1),
			},
		}
		exchangeMessages(t, randominput.DrawElement(g, cluster.Nodes()...), drawMessages(g, documentIDs))
	}
	appendEdits(t, openSession(t, newClient(t, cluster.Nodes()[0]), "afterwards", client.SessionOptions{}), "edit")
}
