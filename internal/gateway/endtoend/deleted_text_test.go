package endtoend

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestReadersGetNoDeletedTextAfterTheWritersNodeCrashes(t *testing.T) {
	cluster := startCluster(t, 3)
	writerNode, reader := cluster.Nodes()[0], newClient(t, cluster.Nodes()[1])
	// The padding moves the deletion to another page than the text.
	paddingBytes := map[string]int{"read": 1, "read-pages": 2 << 20, "open": 1, "open-pages": 2 << 20}
	for _, name := range []string{"editor", "read-beside-editor", "open-beside-editor"} {
		paddingBytes[name], paddingBytes[name+"-pages"] = 1, 2<<20
	}
	for documentID, byteCount := range paddingBytes {
		requireReply(t, writerNode, "POST /v1/docs/"+documentID+"/edits", string(yjstest.EncodeInsertion(3, 0, "template")), 200, `{}`)
		sendUpdatesAsWriter(t, writerNode.ClientURL+"/yjs/"+documentID,
			yjstest.EncodeInsertion(1, 0, "public secret"), yjstest.EncodeInsertion(2, 0, strings.Repeat("x", byteCount)), yjstest.EncodeDeletion(1, 6, 7))
		require.Eventually(t, func() bool {
			page, _ := reader.Read(newContext(t), documentID, client.ReadOptions{})
			return page.GetSeq() == 4 && page.Snapshot == nil
		}, testTimeout, 10*time.Millisecond, "a read compacts nothing while a writer is connected")
	}
	require.NoError(t, writerNode.Kill())

	for documentID := range paddingBytes {
		if strings.Contains(documentID, "beside-editor") {
			editor, _, err := websocket.Dial(newContext(t), cluster.Nodes()[2].ClientURL+"/yjs/"+documentID, nil)
			require.NoError(t, err)
			t.Cleanup(func() { _ = editor.CloseNow() })
			_, _, err = editor.Reader(newContext(t))
			require.NoError(t, err)
		}
		var page *client.Page
		if strings.HasPrefix(documentID, "read") {
			result, err := reader.Read(newContext(t), documentID, client.ReadOptions{})
			require.NoError(t, err)
			page = result.Page
		} else {
			pages, isViewer := make(chan *client.Page, 3), strings.HasPrefix(documentID, "open")
			openSession(t, reader, documentID, client.SessionOptions{ReadOnly: isViewer, OnPage: func(page *client.Page) { pages <- page }})
			page = <-pages
		}
		require.Zero(t, len(page.Edits), documentID)
		text := string(page.Snapshot.Data)
		require.True(t, strings.Contains(text, "public") && !strings.Contains(text, "secret"), documentID)
	}
}

func TestEditorGetsNoDeletedTextBeforeTheOwnerNoticesACrash(t *testing.T) {
	nodes := startCluster(t, 3).Nodes()
	writerNode, reader := nodes[2], newClient(t, nodes[0])
	requireReply(t, nodes[0], "POST /v1/docs/notes/edits", string(yjstest.EncodeInsertion(3, 0, "template")), 200, `{}`)
	sendUpdatesAsWriter(t, writerNode.ClientURL+"/yjs/notes", yjstest.EncodeInsertion(1, 0, "public secret"), yjstest.EncodeDeletion(1, 6, 7))
	require.Eventually(t, func() bool {
		page, _ := reader.Read(newContext(t), "notes", client.ReadOptions{})
		return page.GetSeq() == 3
	}, testTimeout, 10*time.Millisecond)

	// Like a host that loses power, a paused process closes no connection.
	require.NoError(t, writerNode.Pause())
	page := readProviderPage(t, nodes[0].ClientURL, "notes").String()
	require.NoError(t, writerNode.Kill())
	require.Contains(t, page, "public")
	require.NotContains(t, page, "secret")
}

// readProviderPage opens a document as YjsProvider does, and returns the first page.
func readProviderPage(t *testing.T, clientURL, documentID string) *protocol.Page {
	socket, _, err := websocket.Dial(newContext(t), clientURL+"/v1/ws", nil)
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	open := &protocol.Open{DocumentId: documentID, ClientId: "provider", Editor: true, Yjs: new(true), YjsStateVector: yjs.StateVector{}.Encode()}
	request := protocol.AppendToFrame(nil, &protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Open{Open: open}})
	require.NoError(t, socket.Write(newContext(t), websocket.MessageBinary, request))
	for {
		_, data, err := socket.Read(newContext(t))
		require.NoError(t, err)
		var frame protocol.ServerFrame
		require.NoError(t, frame.UnmarshalVT(data))
		for _, message := range frame.Messages {
			if hello := message.GetHello(); hello != nil {
				require.True(t, hello.GetHasYjsSync())
			} else if page := message.GetPage(); page != nil {
				return page
			}
		}
	}
}

func TestNewEditorAfterAMoveCompactsNothingBesideAConnectedWriter(t *testing.T) {
	nodes := startCluster(t, 3).Nodes()
	c, opens := newClient(t, nodes[0]), make(chan client.Opened, 10)
	openSession(t, c, "notes", client.SessionOptions{OnOpen: func(opened client.Opened) { opens <- opened }})
	<-opens
	sendUpdatesAsWriter(t, nodes[0].ClientURL+"/yjs/notes", yjstest.EncodeInsertion(1, 0, "typo"), yjstest.EncodeDeletion(1, 3, 1))
	require.Eventually(t, func() bool {
		page, err := c.Read(newContext(t), "notes", client.ReadOptions{})
		return err == nil && len(page.Edits) == 2
	}, testTimeout, 10*time.Millisecond)
	_, err := c.Move(newContext(t), "notes", nodes[2].Site)
	require.NoError(t, err)

	pages := make(chan *client.Page, 3)
	openSession(t, c, "notes", client.SessionOptions{OnPage: func(page *client.Page) { pages <- page }})
	require.Len(t, (<-pages).Edits, 2)
}

// sendUpdatesAsWriter sends updates on a y-websocket connection to roomURL, which stays open until the test ends.
func sendUpdatesAsWriter(t *testing.T, roomURL string, updates ...[]byte) {
	writer, _, err := websocket.Dial(newContext(t), roomURL, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.CloseNow() })
	for _, update := range updates {
		message := slices.Concat(yjs.EncodeMessageHeader(yjs.MessageUpdate, len(update)), update)
		require.NoError(t, writer.Write(newContext(t), websocket.MessageBinary, message))
	}
}
