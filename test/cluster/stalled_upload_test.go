package cluster_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/node/admin"
)

func TestStalledMaintenanceUploadIsRefused(t *testing.T) {
	d := prepareDeployment(t)
	d.startCluster(0)
	d.waitUntilWritable(0)
	connection, err := net.Dial("tcp", d.getAddress(0, adminPort))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(3*time.Minute)))
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\nprefix",
		admin.PathMaintenanceCall, d.token, 120<<20)
	require.NoError(t, err)

	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var refusal admin.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	require.Equal(t, protocol.CodeUploadTimeout, refusal.Code)
}
