package socket

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// idleConnections has the HTTP connections that are between two requests, oldest first. They count toward no tenant's
// share, so a full listener closes them instead of refusing a new connection.
type idleConnections struct {
	mutex sync.Mutex
	order list.List
}

// RecordConnState is the http.Server.ConnState of a listener from NewListener.
func RecordConnState(conn net.Conn, state http.ConnState) {
	accepted := getBacklogConn(conn)
	accepted.listener.idle.setIdle(accepted, state == http.StateIdle)
}

func (i *idleConnections) setIdle(conn *backlogConn, isIdle bool) (wasIdle bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if wasIdle = conn.idleElement != nil; wasIdle {
		i.order.Remove(conn.idleElement)
	}
	if conn.idleElement = nil; isIdle {
		conn.idleElement = i.order.PushBack(conn)
	}
	return wasIdle
}

// takeOldest returns nil if no connection is idle.
func (i *idleConnections) takeOldest() *backlogConn {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.order.Len() == 0 {
		return nil
	}
	conn := i.order.Remove(i.order.Front()).(*backlogConn)
	conn.idleElement = nil
	return conn
}
