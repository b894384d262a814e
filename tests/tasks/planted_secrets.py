"""Generates secrets in real formats from a seed. None of them belongs to any service."""

import base64
import json
import random
import string
import zlib

from mnemonic import Mnemonic

from mirelay.tasks.text.formats import TextFormat, use_text_format

BASE62 = string.digits + string.ascii_uppercase + string.ascii_lowercase


def compute_unfiltered_hash(task, path):
    with use_text_format(TextFormat.UNFILTERED):
        return task.load_dataset(path).compute_fingerprint()


def create_secrets(seed):
    """Return the text of each secret, by its category and name."""
    generator = random.Random(seed)

    def draw_text(length, alphabet=BASE62):
        return "".join(generator.choices(alphabet, k=length))

    def draw_checksummed_text():
        checksum = zlib.crc32((body := draw_text(30)).encode())
        return body + "".join(BASE62[checksum // 62**power % 62] for power in range(5, -1, -1))

    def encode_json(value):
        return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")

    def draw_phrase(language="english", size_bytes=16):
        return Mnemonic(language).to_mnemonic(generator.randbytes(size_bytes))

    digits = draw_text(12, string.digits)
    password = generator.choice(["Tulip", "maple", "Otter", "rocket"]) + digits[:4] + "!"
    claims = encode_json({"sub": digits, "iat": 1700000000})
    return {
        "tokens": {
            "GitHub": f"Use ghp_{draw_checksummed_text()} to push.",
            "GitLab": f"glpat-{draw_text(20)}",
            "npm": f"npm_{draw_checksummed_text()}",
            "AWS": f"aws_access_key_id = AKIA{draw_text(16, string.ascii_uppercase + '234567')}\n"
            f"aws_secret_access_key = {draw_text(40)}",
            "Google": f"The maps key is AIzaSy{draw_text(33)}",
            "OpenAI": f"sk-proj-{draw_text(74)}T3BlbkFJ{draw_text(74)}",
            "Anthropic": f"sk-ant-api03-{draw_text(93)}AA",
            "Hugging Face": f"Log in with hf_{draw_text(34, string.ascii_letters)}",
            "Slack": f"xoxb-{digits}-{draw_text(13, string.digits)}-{draw_text(24)}",
            "Stripe": f"sk_live_{draw_text(24)}",
            "SendGrid": f"SG.{draw_text(22)}.{draw_text(43)}",
            "JWT": f"{encode_json({'alg': 'HS256', 'typ': 'JWT'})}.{claims}.{draw_text(43)}",
            "variable": f"export WEATHER_API_KEY={generator.randbytes(16).hex()}",
            "JSON": json.dumps({"access_token": draw_text(32)}),
            "bearer": f'curl -H "Authorization: Bearer {draw_text(40)}" https://shop.invalid/v1',
            "note": f"API key: {draw_text(32)}",
        },
        "passwords": {
            "note": f"Bank\nuser: maria\npassword: {password}",
            "random": f"Password: {draw_text(16)}",
            "symbols": f"Password: {draw_text(20, BASE62 + string.punctuation)}",
            "next line": f"Password for the bank:\n{password}",
            "Markdown": f"- **Password:** `{password}`",
            "sentence": f"The wifi password is {password}",
            "abbreviation": f"pw: {password}",
            "German": f"Passwort: {password}",
            "Spanish": f"Contraseña: {password}",
            "Chinese": f"密码\N{FULLWIDTH COLON}{password}",
            "variable": f"DB_PASSWORD={password}",
            "quoted": f'password = "{password}"',
            "URL": f"postgres://maria:{draw_text(14)}@db.shop.internal:5432/orders",
            "lowercase": f"password: {draw_text(10, string.ascii_lowercase)}",
            "table": f"| Site | Password |\n|---|---|\n| Bank | {password} |",
            "no label": f"Bank: maria / {password}",
        },
        "phrases": {
            "12 words": draw_phrase(),
            "24 words": "Wallet: " + draw_phrase(size_bytes=32),
            "numbered": "\n".join(
                f"{index}. {word.title()}" for index, word in enumerate(draw_phrase().split(), 1)
            ),
            "commas": ", ".join(draw_phrase().split()),
            "Spanish": draw_phrase("spanish"),
            "Japanese": draw_phrase("japanese"),
        },
    }
