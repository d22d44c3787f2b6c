"""What RFC 9110 and 9112 ask of any server, and scrapers and health checks rely on."""

import socket
from contextlib import closing

import pytest
from rigs.processes.credentials import TOKEN, keyring_of

from fairvolt.host.api_server import JsonServer, Reply


def ask(line, authorization=""):
    with (
        closing(
            JsonServer(("127.0.0.1", 0), keyring_of(0), lambda path, _: Reply(200, path), {"/up": lambda: "yes"})
        ) as server,
        socket.create_connection(("127.0.0.1", server.port), 30) as link,
        link.makefile("rb") as answer,
    ):
        link.sendall(f"{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: {authorization}\r\n\r\n".encode())
        head, _, body = answer.read().decode().partition("\r\n\r\n")
    return int(head.split()[1]), body.strip(), head


@pytest.mark.parametrize("target", ["/up?name[]=x", "/up?", "http://localhost:1/up", "HTTP://[::1]/up?a"])
def test_only_the_path_of_a_target_counts(target):
    assert ask(f"GET {target}")[:2] == (200, "yes")


def test_an_encoded_question_mark_is_part_of_a_name():
    assert ask("GET /devices/a%3Fb?c", f"Bearer {TOKEN}")[:2] == (200, '"/devices/a%3Fb"')


def test_a_target_that_is_no_url_is_refused():
    assert ask("GET http://[/up")[0] == 400


def test_head_gets_the_headers_of_a_get_and_no_body():
    code, body, head = ask("HEAD /up")
    assert (code, body) == (200, "") and "Content-Length: 3" in head
    assert ask("HEAD /devices")[:2] == (401, "")


@pytest.mark.parametrize(("given", "code"), [("BEARER  Key ", 200), ("bearer key", 401), ("Basic Key", 401), ("", 401)])
def test_the_scheme_has_any_letter_case_but_the_token_has_not(given, code):
    assert ask("GET /devices", given.replace("key", TOKEN.lower()).replace("Key", TOKEN))[0] == code
