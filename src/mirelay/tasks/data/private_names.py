"""Recognizes names of screenshots, messengers and personal documents."""

import functools
import re
import unicodedata

# Comma-separated terms. `*` matches any letters, and `|` separates spellings of one term.
# These match words in the name of a file or directory.
_NAME_TERMS = (
    # Screenshots.
    "*Screen shot*|Screen capture*|Screen recording*|Screen grab*|Clean Shot, Bildschirmfoto*,"
    "Capture d'écran|Captures d'écran, Captura* de pantalla, Captura* de tela, Captura* de ecrã,"
    "Schermat*, Schermafbeelding*, Skärmbild*, Skärmavbild*, Skjermbilde*, Skærmbillede*,"
    "Näyttökuva*, Zrzut* ekranu, Sním* obrazovky, Képernyőkép*, Ekran görüntü*, Tangkapan layar,"
    "Ảnh chụp màn hình, Скриншот*, Сним* экрана, Знім* екрана, *スクリーンショット*, *스크린샷*,"
    "*截图*|*截圖*|*截屏*, لقط* *شاشة,"
    # Messengers.
    "*WhatsApp*|IMG WA|VID WA|AUD WA|PTT WA, Telegram, WeChat*|Weixin|mmexport|*微信*, Viber,"
    "KakaoTalk*|*카카오톡*, Threema, Snapchat, iMessage*, Signal jpg|Signal jpeg|Signal png,"
    "ChatExport, Voicemail*, Call recording*,"
    # Scans and identity documents.
    "Scan|Scans|Scanned|CamScanner|Office Lens, Gescannt*, Numérisation*, Escaneo*, Escaneado*,"
    "Digitalizado*, Scansion*, Скан|Сканы, *スキャン*, *扫描*|*掃描*, *스캔*,"
    "*Passport*, Reisepass*, Passeport*, Pasaport*, Passaport*, Paspoort*, Paszport*, *паспорт*,"
    "*パスポート*, *护照*|*護照*, *여권*, جواز *سفر, ID card*|Identity card*|National ID,"
    "Driver* licen*|Driver's licen*|Driving licen*, Birth certificate*, Residence permit*,"
    "Social security card*, *ausweis*, Führerschein*, Carte* d'identité, Carta d'identità,"
    "Permis de conduire, Rijbewijs, *身份证*|*身分證*, *免許証*, *신분증*,"
    # Medical and financial documents, and credentials.
    "Medical record*|Medical report*, Lab result*, Prescription*, Bank statement*, Credit card*,"
    "Tax return*, Pay slip*|Pay stub*, Invoice*, Receipt*, Kontoausz*, Rechnung*, Facture*,"
    "Factura*, Fattur*, Password*, Passwort*, Recovery code*|Backup code*, Seed phrase*"
)
# In a file's name, these are more often the subject of an essay or a photo.
_DIRECTORY_TERMS = (
    "Messenger, Discord, Skype, SMS, MMS, Scanner, Paperwork, Confidential, KYC,"
    "Medical, X-ray|X-rays, MRI, Ultrasound*, Arzt*, Befund*, Médico*, Medisch*, Медицин*,"
    "*病历*|*病歷*, *医疗*|*医療*, Tax|Taxes, Banking, Finance|Finances|Financial, Insurance*,"
    "Mortgage*, Payroll, Contracts, Steuer|Steuern|Steuererklärung*, Finanzen, *versicherung*,"
    "Verträge, Impôts, Impuestos, Impostos, Finanzas, Belasting*, Налог*, *发票*, *確定申告*"
)
# These are common words, so they match only a whole directory name, apart from numbers and "My".
_WHOLE_DIRECTORY_TERMS = (
    "Signal, Line, Slack, QQ, Messages, Mail, Email|Emails, Attachments, ID|IDs, Identity,"
    "Visa|Visas, DNI, Health, Doctor, Hospital, Patients, Gesundheit, Santé, Salud, Saúde, Salute,"
    "Здоровье, Bank, Banque, Banco, Banca, Банк, 银行|銀行, Bills, Statements, Legal,"
    "Documents|Important documents|Personal documents, Dokumente, Unterlagen, Documentos,"
    "Documenti, Documenten, Dokumenty, Документы, 文档|证件, 書類, 문서,"
    "Private|Private photo*|Private pic*|Private image*|Private video*|Private album*|"
    "Private stuff|Private things|Private file*|Private folder*|Private doc*|Private data|"
    "Private note*|Private Fotos|Private Bilder, Personal|Personal stuff|Personal things|"
    "Personal file*|Personal docs|Personal data|Personal info*,"
    "Privat|Privates, Privé, Privado, Privato, Личное, Diary, Tagebuch"
)
_WORD_SEPARATOR = re.compile(r"(?:[^\w*|]|[\d_])+|(?<=[a-z])(?=[A-Z])")
_ACCENT = re.compile("[\u0300-\u036f]")


def _normalize_words(name: str) -> str:
    unaccented = _ACCENT.sub("", unicodedata.normalize("NFKD", name))
    return _WORD_SEPARATOR.sub(" ", unaccented).strip().casefold()


def _translate_terms(terms: str, template: str) -> list[str]:
    return [
        template.format(_normalize_words(term).replace(" ", " ?").replace("*", r"\w*"))
        for term in terms.split(",")
    ]


@functools.cache
def _compile_terms(is_directory: bool) -> tuple[re.Pattern[str], list[re.Pattern[str]]]:
    """Return an expression for all terms, which rejects most names faster, and one for each."""
    patterns = _translate_terms(_NAME_TERMS, "(?:my)?(?:{})")
    if is_directory:
        patterns += _translate_terms(_DIRECTORY_TERMS, "{}")
        patterns += _translate_terms(_WHOLE_DIRECTORY_TERMS, "^(?:my ?)?(?:{})$")
    union, *expressions = (
        re.compile(rf"\b(?:{item})\b") for item in ("|".join(patterns), *patterns)
    )
    return union, expressions


def find_private_terms(name: str, is_directory: bool) -> set[str]:
    """Return an identifier for each term in `name`, ignoring case, accents and punctuation."""
    words, (union, expressions) = _normalize_words(name), _compile_terms(is_directory)
    if not union.search(words):
        return set()
    return {expression.pattern for expression in expressions if expression.search(words)}
