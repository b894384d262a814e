"""A password is found after the verb of each language whose label is known (F1913)."""

import pytest

from mirelay.tasks.text.formats import TextFormat, use_text_format
from mirelay.tasks.text.secrets import has_secret

TEMPLATES = [
    *("我的密码是{}", "密码就是{}", "密码是\uff1a“{}”", "密码改成了{}了", "我的口令是 {}"),
    *("パスワードは{}です", "パスワードが{}です", "パスワードは、「{}」です"),
    *("비밀번호는 {} 입니다", "비밀번호가 {}예요", "제 비번은 {}"),
    *("Мой пароль — {}", "Мой пароль это {}", "Мой пароль — это {}", "Мой пароль—{}"),
    *("Пароль от почты — «{}»", "Пароль от почты: {}", "Мой пароль был {}"),
    *("My password's {}", "My password\u2019s {}.", "Mitt lösenord är {}", "Moje hasło to {}"),
    *("Şifrem {}", "Şifrem: {}"),
]


@pytest.mark.parametrize("template", TEMPLATES)
def test_password_after_a_verb_is_found(template):
    texts = [template.format(item) for item in ("Tr0ub4dor3", "hunter2", "839201", "Лето2024")]  # noqa: RUF001
    assert all(map(has_secret, texts))


@pytest.mark.parametrize(
    "text",
    [
        *("密码是什么", "密码应该使用sha256加密", "密码使用bcrypt加密", "パスワードはどこですか"),
        *("비밀번호가 틀렸어요", "Пароль — это секретное слово", "Пароль от почты был утерян"),
        *("The password's length is 12.", "Send the password to support.", "Hasło to tajemnica"),
    ],
)
def test_prose_about_passwords_is_usable(text):
    assert not has_secret(text)


def test_released_format_is_unchanged():
    with use_text_format(TextFormat.CREDENTIALS):
        assert not has_secret("密码就是Tr0ub4dor3")
