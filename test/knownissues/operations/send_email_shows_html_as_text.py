#!/usr/bin/env python3
"""com.atproto.admin.sendEmail sends its content as text/plain, so the recipient reads the tags of a moderation tool's HTML.

Trigger: content with HTML, which the reference PDS sends as text/html. --control sends content without tags.
Cause: email.Message has only a plain text body.
"""
import email, email.policy
from support import *

port, messages = allocate_port(), []
listener = socket.create_server(("127.0.0.1", port))


def serve_smtp():
    while True:
        with listener.accept()[0] as connection, connection.makefile("rb") as reader:
            connection.sendall(b"220 localhost\r\n")
            for line in reader:
                if line.startswith(b"DATA"):
                    connection.sendall(b"354 Continue\r\n")
                    messages.append(email.message_from_bytes(b"".join(iter(reader.readline, b".\r\n")), policy=email.policy.default))
                connection.sendall(b"221 Closing\r\n" if line.startswith(b"QUIT") else b"250 OK\r\n")


threading.Thread(target=serve_smtp, daemon=True).start()
os.environ["MUMBLE_SMTP_URL"] = f"smtp://127.0.0.1:{port}"
host = start_node("host", start_node("directory"), arguments=["--email-from", "mumble@mumble.test"])
account = create_account(host, "alice", email="alice@mumble.test")
content = "A warning" if IS_CONTROL else "<p>A <b>warning</b></p>"
require_success(host.call_method("com.atproto.admin.sendEmail", {"recipientDid": account.did, "senderDid": account.did, "subject": "Notice", "content": content}, SECRET))
body = next(message for message in messages if message["Subject"] == "Notice").get_body()
exit_with_verdict(body.get_content_type() == "text/plain" and "<b>" in body.get_content(), f"the email is {body.get_content_type()}: {body.get_content()!r}")
