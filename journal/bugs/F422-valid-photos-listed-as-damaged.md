# F422: valid PNG, WebP and AVIF files were listed as damaged

**Found by** an independent, model-run test with real data (promise K22), and by trying 40 more variants.

| File | Cause | Fix |
|---|---|---|
| PNG with a compressed text or color profile over 1 MiB | Pillow's limit for one chunk | It is now Pillow's limit for all text, 64 MiB. |
| AVIF with the major brand `mif1` or `msf1` | It was given to the HEIC decoder. | The compatible brands decide. |
| PNG or WebP with invalid EXIF data | Reading the orientation failed. | The pixels are used as stored. |

BigTIFF had been fixed with [F61](F61-gray-tiff.md), and both byte orders work.

**Cost.** An existing index decodes its damaged and TIFF files once more. The selection for a secret directory of 0.1.0 still omits these files, so its hash holds.
A later secret directory with such files gets another hash; its pack is unchanged. Pillow still reads neither a PNG with over 64 MiB of text nor a TIFF with floating-point colors,
so the reason now also names unsupported variants.

**Test.** `tests/tasks/test_photo_metadata.py`.
