#!/usr/bin/env python3
"""--buffer-bytes bounds what is in transit, and a host within its limits stays below 768 MiB (docs/operations.md, docs/limits.md).

Trigger: one account sends 1,000 POST requests of 1 MiB, which is the limit, through Atproto-Proxy to a service that reads them and responds slowly.
Expected: the host refuses or streams the excess. With --buffer-bytes 128MiB and --cache-bytes 64MiB, it stays below 768 MiB.
Got: about 2,800 MiB. One address may have 8,192 such requests, for 30 s each, which would be over 20 GiB.
Cause: internal/host/proxy/proxy.go:158 buffers each body and proxy.go:298 copies it. Only bodies that are still arriving count toward a budget.
In the control the service responds at once.
"""
import http.server, resource
from support import *

REQUEST_COUNT, BODY_BYTES, MAX_RESIDENT_MIB = 1000, 1 << 20, 768
service_port, released, received = allocate_port(), threading.Event(), threading.Semaphore(0)
service_did = f"did:web:localhost%3A{service_port}"


class ServiceHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        self.send_json({"id": service_did, "service": [{"id": "#example", "type": "Example", "serviceEndpoint": f"http://localhost:{service_port}"}]})

    def do_POST(self):
        with contextlib.suppress(OSError):
            for _ in range(BODY_BYTES >> 16):
                self.rfile.read(1 << 16)
            received.release()
            released.wait()
            self.send_json({})

    def send_json(self, value):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())


def read_peak_resident_mib(node):
    with open(f"/proc/{node.process.pid}/status") as status_file:
        return int(status_file.read().partition("VmHWM:")[2].split()[0]) >> 10


resource.setrlimit(resource.RLIMIT_NOFILE, (min(16384, resource.getrlimit(resource.RLIMIT_NOFILE)[1]), resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
http.server.ThreadingHTTPServer.request_queue_size = 1024
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", service_port), ServiceHandler).serve_forever, daemon=True).start()
directory = start_node("directory")
host = start_node("host", directory, arguments=["--buffer-bytes", "128MiB", "--cache-bytes", "64MiB"])
account = create_account(host, "alice")
if IS_CONTROL:
    released.set()
request = (f"POST /xrpc/com.example.upload HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {account.token}\r\nAtproto-Proxy: {service_did}#example\r\n"
           f"Content-Type: application/octet-stream\r\nContent-Length: {BODY_BYTES}\r\n\r\n").encode() + bytes(BODY_BYTES)
connections, forwarded_count, deadline = [], 0, time.time() + 25
while len(connections) < REQUEST_COUNT and time.time() < deadline:
    connections.append(socket.create_connection(("127.0.0.1", host.port), timeout=2))
    with contextlib.suppress(OSError):
        connections[-1].sendall(request)
    forwarded_count += received.acquire(timeout=0.5)
peak_mib = read_peak_resident_mib(host)
released.set()
require_setup(forwarded_count > 0, "the service has received no request")
exit_with_verdict(peak_mib > MAX_RESIDENT_MIB, f"{forwarded_count} of {len(connections)} requests were forwarded, and the host's peak was {peak_mib} MiB")
