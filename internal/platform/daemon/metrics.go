package daemon

import (
	"net"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"mumble.social/mumble/internal/platform/activetime"
)

func registerMetrics(node *Node, service Service, traffic *trafficCounters) {
	node.Metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"role": node.Role, "version": Version()},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "mumble_ready", Help: "1 while /readyz succeeds."}, func() float64 {
			if service.Ready() != nil {
				return 0
			}
			return 1
		}),
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_data_directory_bytes", Help: "Total size of the files in the data directory.",
		}, func() float64 { return float64(sumFileSizes(node.FS, node.DataDir)) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "mumble_network_received_bytes_total", Help: "Bytes read from all TCP connections.",
		}, func() float64 { return float64(traffic.receivedBytes.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "mumble_network_sent_bytes_total", Help: "Bytes written to all TCP connections.",
		}, func() float64 { return float64(traffic.sentBytes.Load()) }),
	)
}

// sumFileSizes ignores errors, because files are deleted while it runs.
func sumFileSizes(filesystem vfs.FS, path string) int64 {
	info, err := filesystem.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	var totalBytes int64
	names, _ := filesystem.List(path)
	for _, name := range names {
		totalBytes += sumFileSizes(filesystem, filesystem.PathJoin(path, name))
	}
	return totalBytes
}

type trafficCounters struct {
	receivedBytes, sentBytes atomic.Int64
}

// wrapConn counts the bytes of socket, and excludes pauses of this process from its deadlines.
func (t *trafficCounters) wrapConn(socket net.Conn) *countingConn {
	return &countingConn{Conn: activetime.WrapConn(socket), socket: socket, traffic: t, onClose: func() {}}
}

type countingConn struct {
	net.Conn
	socket   net.Conn
	traffic  *trafficCounters
	onClose  func()
	guard    responseGuard
	activity requestActivity
}

func (c *countingConn) Close() error {
	defer c.onClose()
	return c.Conn.Close()
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.traffic.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	if c.guard.isArmed.Load() {
		c.guard.timer.Reset(sendTimeout)
		defer c.guard.timer.Stop()
	}
	byteCount, err := c.Conn.Write(buffer)
	c.traffic.sentBytes.Add(int64(byteCount))
	return byteCount, err
}

// CloseWrite lets net/http deliver an error response before it closes a
// connection whose request body was not read.
func (c *countingConn) CloseWrite() error {
	if tcpConn, ok := c.socket.(*net.TCPConn); ok {
		return tcpConn.CloseWrite()
	}
	return nil
}
